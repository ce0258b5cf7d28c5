# Reading the last changes

A wrong test may be replaced only by one as strict, which someone other than its author has checked. This is that check, by a reader who wrote none of the code, for the commits from 272dbb5d to 2970ccb4.
It also covers their changes to the product, and to the promises and the known issues. A verdict rests on reading alone, unless it gives a measurement.

## Changed checks

### Two were looser, and are restored

**`crash-hides-why-a-photo-was-slow`** had wanted under half of an upload's packets to be reported lost. It then wanted no more than the link had dropped, which sounds stricter.
But about 80 of the link's drops came before the upload's own count began. In seven runs the link dropped 77 to 121, and the upload had about 90 packets, so a report that all were lost would have passed.
The packets that are said to have arrived must now be able to carry about 60% of the bytes that did. That binds near the old half, and the phone's first overshoot cannot move it. In ten runs on a loaded machine its least margin was 1.7 times.

**A stock phone's second record** is right wherever a reset is awaited, since P2 speaks only of a phone that sends. But `rebinding-at-some-point-strands-aioquic` looks for a phone whose echo went to its dead address, and a second record would rescue that one after 2 s of the 10 allowed. The case now turns it off.
The other cases that look for a stranded phone are unaffected: one allows under 2 s, one has stopped talking, and one has packets in flight. Elsewhere the second record could hide an echo that is never sent again, but no case relied on that race.

The reader made both mends, and the first author checked them.

### Three are looser, for a sound reason

| Check | How it is looser | Why that stands |
|---|---|---|
| The audit's pings in an outage | A ping gets 1 s more while another phone of its name has one waiting. At first every phone with a shared name got it. | The manual gives a namesake that turn. The six such phones ping together, so they nearly always get it. |
| The simulator's P4 | The count of unanswered packets starts again once for each failure of another balancer, if the packet's own has a fault too. | A worker cannot know of that failure sooner. Its test shows that the check still fires if the silence goes on. |
| `older-sessions-messages-hide-a-download` | Its session's round trip settles first, so it no longer meets a late handshake. | That brought on another bug, which has its own expected failure. |

One new unit test was eased before it landed. `a_few_bad_lanes_and_rare_losses_swamp_nothing` now spreads its five bad lanes of 53. By arithmetic, five in a row pass for swamped links while a worker has under a second of answers, and seven do so for good.

### The rest are as strict

| Change | Why |
|---|---|
| `a-restarted-app-remembers-that-udp-was-blocked` | It times the SYN by the kernel's stamps, against a wait of 250 ms without the memory. |
| `ledger-outage-stops-no-session` | Its retries are now of one update, which must still be read within 10 s. |
| The siege's update | It has the same ten tries, each on a connection that NATS has not dropped. |
| The deserted sockets of `gateways/tcp.rs` | They have the same windows, counted from the last byte. |
| The socket that is shut down | It kills more sockets. No other test of that program uses its address. |
| `padded-challenges-flood-slow-links` | It has the same 0.5 s, on the phone's clock. |
| The rig's starts, a leader that steps down, a whole request, NATS's recovery, a saved piece, the crowd of silent phones | Only the set-up changed. |
| The audit's trials | A repeat gets its receipt on a full disk, as the manual says. Direct return is judged by bytes, since a balancer has words of its own. |
| Three expected failures with more seeds | Each still plays all that it did. |
| The case that followed the sidecar's page | The guide for services has the same checks. |
| The depot's judge | It still compares every photo. It now repeats a request for events up to five times, as the manual tells readers to. |

### New tests and luck

The four new or rewritten cases on real processes passed three runs of three at a load of over 100. They are the dead server's pool, the oversized pack, the restarted app and the read-only backup.
Only the restarted app's has a limit of time. It measured at most 0.2 ms of the 200 allowed, so it fails only if the app stalls between two system calls.
A busy backend now saves no pieces, so a starved machine might have failed the cases that resume a photo. Four of them passed four runs of four under that load.
`update-is-risked-in-a-size-probe` needs its one seed's luck. It runs on the virtual clock, so it cannot flake, but any change of timing may make it pass with its bug open.

## The product

No change was found to lose data, give a wrong answer, panic, or hold memory without bound. These were found.

| Change | Finding | Outcome |
|---|---|---|
| A balancer's spent quota | A thread whose traffic stopped within a cycle slept while it still said so. Workers would have held uploads back until something woke it. | Fixed, with no test |
| The backstop for swamped links | It took random loss for a full link. On the virtual clock, with 15% loss and 3 ms more on an idle fleet, the median photo took 9.0 s in place of 0.87. | Fixed before it landed, and back at 0.87 s |
| The ration of resets | XDP absorbs the watches that would renew it, so there it is 200 a second for each thread. One dead ID that is replayed can use it up. P2 still holds. | In the manual and the known issues |
| Python's exit | A forked child took 10 s to exit. | Fixed |
| The same | An `atexit` handler that was registered before the import gets `ShutDown` when it queues a photo. | In the manual |
| The oversized pack | Each new connection to NATS, every 10 s, cost another driver's request its answer: 4 of 30,660 in 45 s. None was wrong. | Left, since NATS is then set up wrongly |
| None | A lasting rise of 400 ms each way holds an idle fleet's photos for 101 s with no loss, as on cf46680e. | In the known issues |

Nothing was found in the pacer of watches, XDP's giving way to filters, the balancer's clock, the pacing of silences and searches, the close of a session with no ID, the read-only ledger, pools' readiness or the pieces of a busy backend. Only the last three were run as well as read.

## The promises and the known issues

No promise was narrowed, and the promises have no new limit.

Four things had left the known issues with no fix and no proof, and are back:

- HTTP/3 uploads that use up a backend's ports, which had become only a paragraph of the manual
- A service that stops checking signatures and still gets requests, and what the probes cost a sound one
- A ping's unbounded wait beside a namesake on an old backend
- The failures that were never traced, which had moved to [a page of the journal](bugs/sightings.md) with nothing tried
