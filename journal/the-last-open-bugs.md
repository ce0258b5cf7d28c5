# The last open bugs

## The problem

The known issues had about 90 sentences with no test, and mixed bugs with limits and with things that were seen once. A few of them sounded like wrong answers, holes or hangs.
Each line was read again. It was then fixed, given an expected failure, merged with another of the same cause, left to the page that already states it, or moved to [the sightings](bugs/sightings.md).

## Stalls passed for a full link

A balancer [slows watches](watches.md#the-pace) when its backends' heartbeats have queued twice. Any three late heartbeats over 100 ms counted as a queue, so stalls did too, and phones were then hardly watched for 160 s.

| Option | Verdict |
|---|---|
| Also require a high rate of packets | Not built. A link that is 95% full and one that is full have nearly the same rate, and the kernel's path would have to report its own. |
| Recover quickly if slowing did not help | Not built. A link that a lost zone has filled stays full without watches too, and must not get them back. |
| **Go by the shape of the waits** | It needs no new input. A stall's wait leaps and then drains, where a full link's grows or holds. |

Three rules came of that. A wait that falls by over a third of a second each second is draining, and no queue. A leap of 15 ms or more that goes away by itself was a stall, and so was a late timer of the balancer's own. For 5 to 10 s after a stall, a queue must be twice as long to count.

The figures are from the virtual clock. In the first column, 600 phones use links that are about half full and stall for 10% or 30% of the time, by 5 to 60 ms or 20 to 300 ms, with 2, 8 or 40 backends. It counts the set-ups whose updates' p99 is over a second.
The second is the small link of `watches-slow-moves-as-a-link-first-fills`, and counts the seeds with late moves.

| Rule | Stalls, of 12 | A full link, of 12 |
|---|--:|--:|
| Before | 11 | 5 |
| Four heartbeats within a tenth of the longest wait | 3 | 9 |
| That, and the memory of stalls | 2 | 10 |
| Three heartbeats, the memory, and no rule for draining | 2 | 6 |
| The same, with leaps from 40 ms | 4 | 6 |
| Within a tenth of the first wait, and the memory | Not run | 9 |
| **The rule for draining, and the memory** | 2 | 7 |

With stalls for a tenth of the time, the p99 fell from 0.6–4.5 s to 0.10–0.27 s. The fourth row was not taken, since a fleet with many heartbeats would then strike during each long stall's catching up, which a unit test shows.

**It has a cost.** Over 48 seeds the small link has late moves on 30, against 21 before, and 518 of them against 297. With two backends, a burst of watches looks like a stall, so the first strike comes later.
We took that, because stalls are far commoner than a link that watches alone fill, and their harm lasted minutes. In `zone-loss.toml`, a move's excess at p99.9 is now 264, 239 and 316 ms on seeds 1 to 3, against 761, 232 and 333. Those seeds have 1, 2 and 1 unanswered sessions, against 0, 0 and 1.

Stalls of up to 300 ms for three tenths of the time still stop watches (`heavy-stalls-stop-watches`). The rule of the late timer has only a unit test, since the virtual clock's timers are never late.

## What sounded worse than lateness

**curl's failed uploads are curl's bug.** A log of its frames showed the same in each failure: a write of the body's last frame had met a full socket. curl 7.88 then sends the frame, gets its 200, and still believes that it has bytes to send.
A shim that refuses that one write, once, made 100 of 100 uploads fail against nginx, and 100 of 100 against a bridge. Without the shim, none of 100 failed against nginx, and 5 against a bridge, presumably because it begins to read a little later.
The earlier guess, that the bridge's SETTINGS were to blame, was wrong. No test covers the statuses 411, 413 and 501 by HTTP/2, since the same curl can fail a request that is refused in the middle of its body.

**A pack over `max_payload` waited for ever.** NATS tells only new connections of a limit that it has reloaded. A backend with such a pack now logs the cause, and connects again, every 10 s until the pack fits (`pack-waits-after-nats-has-raised-its-limit`).
Making packs fit the server was the other option, but the largest ping would still not fit, and a pack may be closed under one server and sent to another.

**XDP bypassed filters by default.** A balancer looked for a firewall and IPsec only at its start. It now also looks for `tc` filters, of both kinds, and for its cgroup's, and looks again every second on a thread of its own. If one has appeared it detaches the program.
So a new filter is bypassed for about a second. Tests cover a firewall and a classic `tc` filter. The queries for `tcx` and cgroups run in those tests, but never with such a program attached.

**A dead server passed for served.** A sidecar whose server had died was only `impaired`, so `/ready?serves=` and `homing status` passed an address that nobody answered. It now also says that it admits nobody, as a gateway does once its lease's term has ended, and neither check counts such a backend (`pool-of-a-dead-server-passes-for-served`).

**One restart of a balancer made every close late,** as the independent record found. If it restarted during a backend's silence, the others told it when they had last reached that backend. Its clock began at zero, so it could date that no earlier than its own start, and passed the later date on. The whole fleet's 11.5 s then began again.
The simulator and the fleet's tests start their clocks far from zero, and so hid it. A real balancer's clock now starts at a minute. On real processes the verdict had taken 19.9 s in three runs of four, and takes 11.5 s in four of four. CI has no test of it, since it shows only in the time that real processes take.
Not passing such a date on was the other option, but a balancer that alone links two others would then hide a recent sighting.

**The test of a socket that is shut down** could hang by its own fault. If a dial's answer is late, the client opens further sockets, and one of those may win. The test then killed a socket that was no longer in use, and waited for a report of it.

**A first ping that is dropped** has never been confirmed. The promises state it, and [the journal](order-of-pings.md#a-first-ping-of-an-app-that-ends-at-once) shows that the last second cannot go without trusting clocks.

**Dense seed 3725000327** missed P4 because one acknowledgement left by a balancer that had paused 0.27 s before. That was [the fault of the check](bugs/p4-blames-a-sound-balancer.md).

## Expected failures that luck could flip

`quiet-phones-prolong-overload` failed on about one seed in twelve, and `quota-starves-bystanders-moves` on none of its first eight. Any change of timing could have made either pass with its bug open.
Each now first plays a smaller balancer, on which every seed that was tried fails (two and four), and then all that it played before. The case of the small link plays 24 seeds in place of 6. A still smaller balancer would not do for the first, since its control failed too. Each stops at its first failure, so none is slower or looser.

Eight new ones, all on the virtual clock, cover a node far past its capacity, stalls, needless sessions, and a longer route with loss. Each has a control that passes.

## Five cases of paths that have no physical limit

These were to pass, or to have their limit shown. Neither holds. They are bugs of cost or lateness, and this is what stands in each one's way.

| Case | What is known | What would mend it |
|---|---|---|
| `crash-on-a-very-slow-link-costs-too-many-bytes` | A photo costs 1.145 times its size, against 1.12. [Of the extra 36 kB](narrow-and-changing-links.md), only the headers' 9.4 and one dial are forced. | Smaller pieces and a leaner dial. [Three such changes](a-cold-standby.md#fewer-bytes-at-64-kbits) reached 1.122, and broke other tests. |
| `policer-makes-a-first-photo-cost-too-many-bytes` | Phones send 1.77 times the photos, against 1.25, and 1.05 times arrives. So nearly all of the excess is what the policer drops. A policer adds no delay, so only loss shows its rate. | Believing loss sooner. That would slow a first photo on every lossy radio, and was not measured. |
| `updates-pile-up-beside-a-slow-path` | In six seeds, 5 updates of 36,000 were late, by 2 to 64 ms against limits of about a second. In the one that was traced, a backlog of updates was being copied to the standby. | Perhaps earlier copies, at the cost of more bytes on cellular. The cause is not established. |
| `download-after-a-pause-stays-behind-a-policer` | [A pause raises the smoothed round trip](bugs/download-after-a-pause-stays-behind-a-policer.md), which then rules out a policer. | That page's patch, which passed 17 tries of 18 |
| `slowed-sessions-download-hides-a-policer` | [The same cause](bugs/slowed-sessions-download-hides-a-policer.md), in an older session | The same patch, and a rule that such a session outweighs no other |
