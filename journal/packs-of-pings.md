# Packs of pings

## The problem

One stream of three synced replicas saved about 42,000 pings a second, and the target has 200,000. JetStream pays for each message: a proposal, an ID that it remembers, an entry for its subject, and an answer.
More machines do not help one stream. So many pings must share a message.

## The design

A pack is one event of the existing queue, whose "driver" is the number of its part. That gave packs the queue's retries, probes, early copies, and checks of who has answered, with no new code for any.
[`packer.rs`](../crates/homing-dispatch/src/events/packer.rs) only gathers and weighs. A ping's ticket is settled when its pack is, so *saved* means what it did.

| Question | Set aside | Chosen |
|---|---|---|
| How to split streams | By backend, as first proposed. A phone that moves would have its pings in two streams, with no order between them, and every reader would need all streams to drop repeats. | By driver. Each stream stands alone, and can have a reader of its own. A backend writes a pack for each part, so packs shrink as parts grow. |
| How a reader finds repeats | A set of IDs, or of ranges | Each run's highest number. A part has one pack on its way at a time, and a phone repeats from its oldest ping that has no outcome, so first copies are in order. |
| A client that repeats nothing | Its own numbers. Its next session can save a later ping first, and the reader would drop the earlier one. | The backend's ID and count. It may then be read twice, and is never lost. |
| A pack that is too large for the stream | Refusing its pings, or splitting it. A refused ping leaves a gap that another backend could fill late. | It waits, as any other event does, and `homing check` names the limit. |
| The order of runs | The stream cannot fence a pack by driver. A reader that dropped an older run's pings would lose the confirmed pings of a second phone. Holding pings to sort them would need a bound on lateness, and there is none. | The reader gives them at once, marked as outdated, by when each run's session began. |
| The clock for that | The stream's own numbers, as [the fence](order-of-pings.md) uses. They are known only to within a second on a quiet backend. | The backends' wall clocks. They need only agree better than an app takes to restart, and a wrong mark loses nothing. |
| The format | Fixed rows | Protobuf, as the door has, so that other languages need no parser |

A pack stays open while its stream has yet to answer the last, so a far stream gets larger packs and no queue. After 400 ms it is closed anyway, so that subscribers get their early copy.

**A reader's restart.** A position alone cannot say which pings have been given, since a phone's repeat can come minutes later. Reading ten minutes again would take 120 million pings at the target.
So a reader's memory can be saved. It is itself a pack, of each run's last ping with no body, and needs no second format.

## Figures

`bench/events/pings.py 4:2000` has four real backends with a 400th of the target each, three replicas with `sync_interval: always`, and one subscriber. All ran on two cores of a busy machine, without LTO, and with the streams in memory-backed files, so a sync cost no disk.

| µs for a saved ping, three runs in turn | Single | In packs of 56 |
|---|---|---|
| The three NATS servers | 359, 359, 344 | 63, 57, 61 |
| The backends' threads for dispatch | 70, 64, 69 | 16, 17, 19 |
| Both, for a goal of 130 | 429, 423, 414 | **79, 74, 79** |
| The workers | 87, 77, 86 | 64, 66, 72 |

`bench/events/packs.py` fills one such stream with messages like those of 400 backends, from one program.

| Pings saved a second, for a goal of 400,000 | Single | In packs of 50 |
|---|---|---|
| All three servers and the writer on two cores | 27,800, 26,500, 27,100 | 315,000, 319,000, 304,000 |
| On cores that builds kept full | 33,000, 33,100, 36,300 | 405,000, **346,000, 324,000** |

So the goal was met in one run of three. The servers took 4.3 to 5.9 µs for a ping, which is about two cores among all three, so they lacked cores and not room. No run had a quiet machine, or real disks.
With real backends, the most was 69,000 a second, from two backends and their phones on the same two cores.

## The pings that a rehearsal counted as repeated or late

Runs of `depot_rehearsal.py` had counted 2 to 109, by plain subscribers. Two runs with 4,000 phones and the judge that tells the two apart had none of either in the steady period or the ledger's power cut.
All came with the zone's cut, where the manual promises a subscriber nothing: a phone repeats up to 45 s of pings on its new session, and an early copy passes a ping that was lost in the cut.
The script timed its faults from before its loads had started, so on a busy machine the cut could begin inside the period before, which is judged strictly. The first run counted four pings as lost there. The second counted from the loads' start, and lost none.
That is the likely cause of the earlier counts, whose records are gone. The rehearsal now also reads the stream, which had its 37,589 pings once and in order, with no gap.
