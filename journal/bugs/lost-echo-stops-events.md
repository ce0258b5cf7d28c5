# One lost echo stopped a backend's events for good

Status: fixed

The independent test of the reworked dispatch found it. NATS had a wrong permission for 2 s. The publisher sent its echo once, and waited for as long as the connection lived.

It sends another every second. NATS keeps their order, so if a later one comes back first, the batch is in doubt and goes again. A plain timeout would repeat batches on a link that is only slow.
`events_that_nats_refused_for_a_while_are_published_once_it_takes_them` shows it.
