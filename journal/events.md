# Events stay with their source until a named stream acknowledges them

## The problem

Release c18dcb62 [discovered](discovered-streams.md) JetStream's streams by listing them, and guessed whenever a listing was late, refused, partial or wrong.
That took 1,767 lines beside a 314-line relay in the courier, had a fault case for each guess, and left 15 cases open. On real processes, a stream lacked 722 of 8,397 arrivals and departures after changes of leader,
and a cut zone lost 5,447 of 39,375 confirmed pings and 677 of 3,857 photos' events.

Three choices caused all of it. Streams were inferred, an arrival was promised at most once, and a photo's event lived only in a backend's memory.

## The rules

The settings name each kind's stream. An event is forgotten only when that stream acknowledges it, or, if it has none, when the NATS server has answered a `PING` that followed it.
`events/queue.rs` has the rest in four rules, and does no I/O.

### Order

| Option | Outcome |
|---|---|
| A batch at a time, as before | An election that ends in the middle of a batch keeps a driver's second event and misses the first. |
| `Nats-Expected-Last-Subject-Sequence` on each event | It needs the last event's acknowledgement first, so it is no faster than waiting, and a phone's next backend does not know the number. |
| `Nats-Expected-Last-Msg-Id` | It is of the whole stream, which all backends share. |
| **One event of a driver at a time** | Chosen. It also holds when two backends send one phone's pings, since each sends a ping only after the stream has the one before. |

It holds one driver to one event a round trip. A backlog does not wait for the 10 ms pace of batches, so a phone's 1,024 pings take about as many round trips to the stream.
With no stream the connection keeps the order, and a driver's events share a batch.

### When to send again

A timer for each event multiplies the load just when NATS is in trouble. With 5,000 drivers and a ping every 10 s, a retry each second is ten times the usual load, and every subscriber sees all of it.
So an overdue event goes again only when a later try of its kind has succeeded, as in TCP's RACK, and until then one probe goes each half second. In a simulated outage of 20 s, 1,800 pings draw at most 120 repeats.
A denied driver needs no rule of its own: its event is overdue, later tries succeed, and it goes again every 3 s.

The first draft put only the event's number in the reply subject. A slow stream's answer to a first try then looked like the success of the latest one, and would have released every overdue event. The subject now names the try.

### Subscribers during an outage

The design review expected subscribers to wait with the stream. That would freeze a dispatcher's map for as long as a stream has no quorum, and the release promised otherwise. Early copies cost about 20 lines here, so they stay.
A [stream in another account](bugs/lost-stream-starves-another-account.md) refuses those too, and gets its events late.

### With no stream

An echo through a subject of the backend's own showed that the server had a batch. It needed a permission, and a rule for an echo that was itself denied. A `PING` needs neither, and any denial comes before its `PONG`.

Not built: holding pings while NATS joins this backend to less than half of the roll. It would shorten the loss in a cut to the time that it takes to notice one. But the roll is stale while the ledger is away,
so losing half of the backends then would stop every ping. Photos' events do use that hint, since one relay speaks for the whole fleet and its events are safe meanwhile.

### Memory

Dropping the oldest ping needed the phone to be told which ones were gone. Declining the newest needs nothing, because its phone still has it. A driver may hold an eighth of the room that is left, so one that is denied takes a ninth at most.
An arrival has no other source. Past 64 MiB the choice was between dropping arrivals and turning sessions away. The second loses nothing, and keeps `offline`'s promise that `arrived` will follow.

## Photos' events

| Option | Outcome |
|---|---|
| Each backend publishes its own, and a sweeper takes a dead one's | No order between backends, no number to resume from, and a write for each event to say that it has gone |
| One relay with a lease | A relay that is cut from its stream keeps renewing, so it needs a second rule for giving up. |
| **One relay, replaced when events wait and its mark stands still** | Chosen. Death, a pause, and a cut from the ledger or from the stream all look the same, and two relays at once cause only repeats. |

A single cursor was not enough. One denied driver holds it still, so each new relay would publish everything since, for ever. The mark holds the runs of unpublished numbers instead, which is usually one.
While a stream is away, each new relay publishes the waiting events once more, so the wait before the next replacement doubles from 2 s to 32 s.

A stream gets each driver's events in order, and not the whole part's. That would allow one event a round trip, and the target is 8,300 a second.

`number` was a count for each backend, and programs look for gaps in it. A backend cannot give it before its commit, which may fail, so the ledger gives it along with `seq`.
`Nats-Msg-Id` is a hash of the photo's key and not of `seq`, because a restored ledger gives its numbers again, and the stream would drop the new events as repeats.

### Figures

`bench/events/run.py --backends 20 --seconds 20` commits 8,300 events a second into PostgreSQL with a synchronous standby, and kills the relay halfway. These are three runs each, on a shared 32-core machine with a load of 42 to 72, built without LTO.
Every event came, and with no stream in order. The wait is from commit to subscriber.

| | No stream | A stream of three replicas |
|---|---|---|
| Wait at p50 | 24 to 33 ms | 22 to 64 ms |
| Wait at p99 | 45 to 110 ms | 35 to 231 ms |
| The same, for eight drivers with 100 events a second each | 44 to 107 ms | 37 to 903 ms |
| Cores of the relay's backend | 0.11 | 0.14 to 0.16 |
| Longest wait when the relay is killed | 2.1 to 3.1 s | 2.0 to 2.2 s |

An earlier run with a stream, while the machine was starved, had a p99 of 3.3 s and a longest wait of 10.7 s. It did not time the eight drivers apart. One event a round trip is too few for them once a round trip takes 10 ms.
With 205 backends watching and 500 events a second, the wait was 44 ms at p99.

## On real processes

The recorder ran with a named stream of three replicas. `leader-lost`, `nats-stopped`, `slow-screen`, `zone-cut-ignored`, `stream-away` and `ledger-fails-over` lost no event, and nor did one of two runs of `zone-cut`.
In the other, the stream lost 250 events that it had acknowledged, and kept in their place some that the cut zone had sent. That run also showed arrivals and departures that died with a backend which was killed during the cut.
Only a write to the ledger for each arrival could keep those, and sessions never wait for the ledger.

The price shows in `zone-cut-ignored`. The pings that used to be confirmed and lost now wait on their phones for the whole cut, and NATS then took 14 s to elect a leader.

## How it is checked

`events/tests/` runs the real queue, publisher, relay and NATS client on a virtual clock. The modelled servers speak NATS's protocol, and hang up in the middle of a batch, fall silent, lose their cluster, hold messages up,
deny drivers, lose their leader and lose acknowledgements. The ledger is its real SQL, in two parts, behind links that lose requests and answers. 6,000 seeds passed, and the tests play 24.
Eight faults planted in the models are each caught by the expected rule. So was each of 14 faults put into the real code by hand:

| Fault in the code | Caught by |
|---|---|
| A driver's next event goes unacknowledged, or an early copy lacks its header | The order of pings, seed 0 |
| A `PONG` settles a stream's event, the domain is ignored, or a denial is | The truth of a ping's fate, seeds 0, 0 and 1 |
| A lost batch counts as taken, or the relay marks what it has only queued | The photos' record, seed 2 |
| No probe, or no replacement of a relay | Liveness, seeds 0 and 1 |
| No early copies, every overdue event is retried, no limit on memory, only a cursor, or no search across epochs | A story each |

All real runs used nats-server 2.9.10, which is Debian's. The advice on 2.10 and later is from NATS's manual and Jepsen's report, and was not tried.
