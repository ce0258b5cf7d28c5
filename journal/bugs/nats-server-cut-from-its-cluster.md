# A backend whose NATS server was cut from the cluster stayed ready, and never learnt of revocations

Status: fixed

The independent test of dispatch found it. After 45 s the backend still had its phones and a revoked driver's session, because a TCP
connection was taken for a working NATS.

A backend reads the store every 5 s while it hears fewer backends than the balancers count. If it hears fewer than half, NATS counts
as failing, and it sends its phones away. Of two equal halves, neither does. It does not dial another server, since it cannot tell a
cut from the others' outage, and a needless new connection loses events.

Test: `a_backend_on_a_nats_server_of_its_own_reads_the_store_and_sends_its_phones_away`.
