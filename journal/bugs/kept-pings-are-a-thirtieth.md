# The 16 MiB that a backend keeps held only 0.5 MB of small pings

Status: fixed

The independent test of the clients and connectors lost 18,000 of 50,000 pings of 16 bytes. Each waited as a whole NATS message, and was charged 512 bytes.

An event waits as one small record, and its subject and headers are made when it is sent. Over 200,000 such pings fit, as
`small_pings_take_little_more_room_than_their_bytes` shows. It costs one more copy of each ping.
