# The uploads of closed sessions deadlock a healthy service

Status: fixed

The independent test of the memory fixes found it. Clients with one certificate uploaded to a service that reads four connections at a time, in order. After an eviction all traffic stopped for 180 s.

The account was refused every byte until its closed sessions' uploads were read, and the service waited for bytes of its living sessions.

Now a packet that has only bytes which a reader is waiting for is always taken. That alone cannot be relied on, because a peer repeats what is refused and its congestion window collapses.
So a gateway's session that is refused one stream's bytes while another's reader waits is closed. Taking mixed packets instead would let a peer pass any limit.

The test is `a_waiting_reader_gets_its_bytes_or_an_end_whatever_its_client_has_left`. The cost is that an overloading client loses more sessions, with their unfinished uploads.
