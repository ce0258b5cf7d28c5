# The stream keeps pings in order

## The problem

A new run of an app cannot repeat the last run's pings. So its backend held its first pings, asked every other backend for copies of the old ones, and sorted those by their ages.
That failed whenever the old pings were somewhere that could not be asked, such as a paused backend or balancer, and each repair leaned more on clocks.
`app-restarts-during-a-long-pause` and `pings-sent-into-a-balancers-pause-are-saved-late` showed it. It also delayed every run's first ping by 100 ms to 8 s.

## The rule

Each ping carries `Nats-Expected-Last-Subject-Sequence`. A refusal gives the right number. The backend forgets the session's pings and asks the phone again, which only a living run answers.
[`fence.rs`](../crates/homing-dispatch/src/events/fence.rs) has the rule. That plain form had four faults, which were found by reasoning before it was built.

| Fault of the plain form | What was done |
|---|---|
| A session does not know the number, so its first ping is always refused. An app that pings once and ends would lose that ping, though nothing had passed it. | A backend notes how far the stream has come. If the refusal's number was reached before the session's handshake can have begun, the ping goes again at once. |
| A stream that drops a subject's pings refuses the next with the number 0. With a work queue, the phone would be asked for every ping. | A number that is no higher than one which the session knows never draws a request. |
| A phone whose round trip is longer than the gaps between another's pings is refused for ever. | After two requests in a row, the session claims a [turn](#turns). |
| A ping that the session has taken, and has yet to hand over, could pass those that were just forgotten. | After a refusal, only a ping with no unsettled one before it is admitted. |

The first of those uses the backend's own monotonic time, to order two of its own events. No clocks are compared, and no date is read.

A client that does not heed message 12 cannot be asked. To publish its ping again under each new number ends just as publishing it with no header does, only later, so it has none.

## What it costs

500 drivers each sent 60 pings of 100 bytes, one at a time, from Python to NATS 2.15.1 on two cores of a busy machine. Runs with and without the header alternated, three of each.

| Servers' CPU for a ping | Without the header | With it |
|---|---|---|
| One replica | 24, 29 and 21 µs | 30, 29 and 26 µs |
| Three replicas, together | 81, 81 and 82 µs | 95, 101 and 113 µs |

So the header costs about a quarter more of a replicated stream's CPU, and about 45 bytes. It adds no wait to a later ping, since a driver's pings already went one at a time.
A first ping takes one more round trip to NATS. It takes one to the phone too if the driver's last ping is from the second before its handshake, or if the backend has just started. Plain subscribers see that ping twice.

A replicated stream can refuse a ping with no number while the last one is still being replicated. That was expected under load, and came in none of 90,000 pings. Such a ping goes again after 10 ms, up to eight times.

A dead run's pings are dropped once another run's is saved. None of them was confirmed. A second stream on the same subjects has other numbers, so it refuses pings, and must become a mirror or take the first as its source.

## Turns

At first, the pings of a phone that had been asked twice carried no header. That kept a far phone from starving, and gave up the order: such a phone could restart while those pings waited, and
`twice-asked-ping-follows-a-later-runs` had one saved after the next run's. The mistake was to buy progress with safety. Now every ping is fenced, and progress comes from the other phone giving way.

| Option | Verdict |
|---|---|
| Publish again under each refusal's number | It keeps no more order, since that number may be a later run's. |
| Read the subject's last message, to see whose it is | It needs a right that backends do without. A later run's ping may lie before the last one, and a busy phone could still win every race. |
| Fence pings by the driver's last arrival, with `Nats-Expected-Last-Subject-Sequence-Subject` | Two live phones would never meet. But arrivals may be in another stream, and each first ping would wait for its arrival. |
| Hold the other phone's pings in its backend | Two sessions of one backend share a line, so the held ones would block the claimant's. It would need a second queue. |
| Leave them on their phone | Chosen. That is what a full backend does already, and the phone is asked for them a second later. |

The claim goes to every backend on `homing.fleet.turn`, and lasts for twice as long as the last request took, and 250 ms more. Of two that cross, the lower session's wins everywhere.
The first build counted the wait for another's turn in that length, so turns grew to 8 s, and twelve phones of one driver got 15 pings a second saved. `one-drivers-phones-hold-each-other-up` caught it.
A dead run claims at most once, and so delays its successor by 8 s at most. A backend of cf46680e does not give way, nor can a client that repeats nothing, so beside those a far phone's pings wait for a pause in the other's.

## A first ping of an app that ends at once

A first ping goes again without asking its phone only if the stream had the driver's last ping before this run is known to have lived. Both sides of that test were coarse, which left about 15 s in which such a ping was dropped.

| Side | Was | Is |
|---|---|---|
| When the run is known to have lived | The handshake's end, less its limit of 10 s | The handshake's start, for 8 bytes a session |
| How far the stream had come by then | Noted once a second, or every 3 to 6 s on a quiet backend | Noted every 50 ms from acknowledgements. A backend that has had none for half a second asks the stream. |

What is left is about 50 ms on a busy backend and 1 s on a quiet one, and the time before a backend's start. `quick-restarts-only-ping-is-lost` has 2 s.
The rest cannot go without reading the stream's dates, and so trusting clocks. A ping that was held up on its way looks just like one that was not, if the other ping was saved after the handshake began.
