# A backend on a slow link to NATS sent the same batch of pings for ever

Status: fixed

The independent test of the reworked dispatch found it. At 200 kB/s a batch of 512 KiB held up the client's ping until it gave the server up, and the batch went again on the next connection.

Each connection starts with batches of 16 KiB. They double while they add under 100 ms to the round trip, and halve when they add over 200 ms. A fast link takes five round trips to reach full size.
`batches_fill_a_fast_link_however_long_and_never_clog_a_slow_one` shows the rule.
