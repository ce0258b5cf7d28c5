# A short cut, stall or planned restart of NATS lost confirmed pings and photo events, uncounted

Status: fixed

The independent tests of dispatch, of the clients' record and of the clients and connectors each found it. A cut of 4 s lost the first 2 s, and a server in
lame duck mode lost one round trip's worth. An event was forgotten once the NATS client had it, and the client drops what a dead socket holds.

Events go in batches, and a batch is kept until a message that followed it has come back on the same connection. If the connection changes first, its pings and photos
go again. Arrivals and departures may not repeat, so they are counted as dropped. To keep that rare, any event but a ping is written only just after an
echo, and a backend leaves a server in lame duck mode between batches. No protocol can do better over core NATS: a sender cannot tell a lost message from a lost answer.

`events_that_went_into_a_dead_connection_are_published_on_the_next` and `what_is_in_doubt_goes_again_in_order_or_is_counted` show it.
An event waits up to 10 ms and two round trips more. Each backend sends up to 200 echoes a second, and at most 512 KiB of events for each round trip.
