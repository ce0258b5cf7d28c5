# A simulator that is short of CPU

## The problem

On a starved machine [the slice](keeping-step.md) fell seconds behind and broke P2, P4, P8 and P12, where c18dcb62 did not. We guessed that the phones' new rules fed on lateness.

A shard played its tasks by time alone. Once it was late, a packet waited in it twice, on its way out and on its way back, and a phone's timer only once. So phones repeated themselves, tried ports
and dialled again while their answers lay in the same shard, which that work made later still. Handshakes' replies were put off on purpose, and their timers were not.

c18dcb62 has the same loop, and enters it later. Phones now also dial bridges, but a run with no bridges collapsed too.

## The rule

A shard that is over 2 ms late plays packets first, then sessions' timers, then new load, and then the same three for phones that have no session (`world/backlog.rs`). So starvation makes the load late, and adds little to it.
A packet counts as late as the oldest task that it passed, so such a run still proves nothing.

## The result

A tenth and a twentieth of the slice, with five backends and two shards. Each run had two cores of a busy machine, and the three ran side by side. c18dcb62 had fat LTO and the others none, which favours it.

| | 25,000 phones: c18dcb62 | Before | After | 12,500: c18dcb62 | Before | After |
|---|--:|--:|--:|--:|--:|--:|
| Violations | 14 | 7 | 0 | 0 | 5 | 0 |
| Failed handshakes | 83,053 | 77,229 | 2,458 | 1,215 | 24,324 | 152 |
| False alarms | | 10,407 | 19 | | 4,529 | 1 |
| Bridges dialled on the road | | 11,304 | 319 | | 3,770 | 103 |
| IDs used | 253,574 | 172,670 | 90,943 | 51,006 | 102,232 | 50,182 |
| Excess at p99, ms | 9,142 | 8,241 | 156 | 140 | 5,444 | 143 |
| Photos confirmed | 4,542 | 2,735 | 6,396 | 3,679 | 3,066 | 3,710 |
| Least share of a rate offered | 61% | 15% | 31% | 100% | 91% | 96% |

Two more runs of the tenth had 224 and 682 violations with c18dcb62, and 477 and 481 before the change. `deterministic/starved-shard.toml`, with a turn only every 8 ms, broke P12 172 times before, and never after.

## What is left

- A fleet that is itself starved still breaks promises. With its nodes on one core among twelve busy loops, c18dcb62 had 2,503 violations and 7badd755 had 3,256. Phones sent the latter fewer datagrams, 1.02 million against 1.37,
  so that is no loop of theirs. But it confirmed 1,448 photos against 2,397, in one pair, which is not traced.
- [The whole slice](distance-to-the-floor.md) has since kept every promise in three runs. Its simulator takes 8.0 cores where c18dcb62's takes 6.6, built alike.
- Under lasting starvation, phones with no session wait for as long as it lasts.
