# A backend that starts while NATS elects a leader has its pings kept out of order

Status: fixed

The independent test of dispatch's fixes found it, after 65d7a16b. Three NATS servers restarted, two of them 6 s after the first, and a backend started meanwhile. In four runs of four, the stream kept a run of later pings before the first one. None was lost.

**Cause.** NATS 2.9.10 is silent for its first seconds with no leader. One unanswered question ends a new backend's hold, so that [another account's stream is not starved](new-backend-starves-another-accounts-stream.md). New pings then overtake the missed ones until a listing comes.

**Tests.** It has no case of its own. The nearest known case is `faults/run unheard-stream-gets-pings-out-of-order`, which shows [the same disorder](new-backend-puts-pings-out-of-order.md) in a backend with no sign of JetStream. This bug takes only a restart of a cluster whose servers all have JetStream.

**What is left.** No fix has been tried. The hold could last about 15 s on a cluster with JetStream, which would delay another account's stream. Or a stream's first answer could start the hold again, which would bound the disorder to one batch.

**The final fix.** With [named streams](../events.md) there is no listing to wait for, and a driver's next event goes only when the last is acknowledged.
