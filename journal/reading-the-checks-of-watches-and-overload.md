# Reading the checks that watches, doors and the governor changed

This is a model's reading of the existing tests, checkers and fault workloads that changed after 6ea6b351, apart from those changes' authors.
It asks of each that was loosened whether it is still as strict as its promise needs. No existing scenario file changed, and none was deleted.
The runs below used a build of about f0c0834a. No Rust test was run, so every other verdict comes from the code alone.

## Expected failures that left the list

| Case | Why it passes | Verdict |
|---|---|---|
| `lost-zone-slows-moves` | Luck | **Not strict enough: it fails on five seeds of six.** See below. |
| `poor-wifi-delays-an-update`, `dead-balancer-makes-a-rare-move-slow` | Watches shifted their seeds' luck | Weaker: they no longer show their bugs, which are not mended. Both are known issues with a †. Seeds 1 to about 30 of each did not fail either, which says little of bugs that took 1 seed in 125 and in 40. |
| Seeds 1100007144 and 3920073025 in `seeds.rs` | The same. They had missed by 34 ms and by 1. | Weaker in the same way. Dense seed 3300000283 is reported to show the second, and should take its place. |
| `long-wait-hides-a-dead-backend` | The phone still watches after the case's 8 s | The bug remains after 17 s and in a busy fleet, and no case shows that. Its known issue lacked a †. |
| `short-drain-leaves-gaps` | Its phones watch, and seeds 1 to 3 pass too | The bug remains for phones that do not, and no case shows that. Its known issue lacked a †. |
| `download-after-a-pause-stays-behind-a-policer` | A partial cure passed 17 tries of 18 | Its author took the cure out, and it is an expected failure again. |
| `twice-asked-ping-follows-a-later-runs`, `tiny-quota-prolongs-a-flood`, and three of firewalls | Each left with a change to the logic that it tests | Sound. Their workloads and limits are unchanged, and the second plays eight seeds. |

`lost-zone-slows-moves` allows a move's excess 300 ms at p99, and played only seed 1 of `third-is-lost.toml`.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| As the case plays it, ms | 284 | **400** | **438** | **463** | **371** | **343** |
| With `watch = "never"` | **543** | 246 | **353** | **303** | **355** | **366** |
| The control, with no fault | 210 | 237 | **308** | 290 | 185 | 273 |

So the goal is missed with watches or without. The case now plays seeds 1 and 2, and is an expected failure again. It failed as expected, and its control passed.
It stops at two because the control fails on seed 3, and it also breaks P8 on four seeds of six: this fleet has little room even before it loses anything.
**Before a case of one seed leaves the list, play it on others.** That took under a minute here.

## Checks that were loosened

| Check | The change | Verdict |
|---|---|---|
| The simulator's P4 | A datagram of a notice's length ends a run of unanswered packets | **Weaker than P4's words.** See below. |
| Dispatch's `DoorNeedsWord` | A door may take an update if it met each of half of its roll within 8 s, even if not all at once | Enough. See below. |
| `seeds.rs` | P11 need not be checked 20 times in the sweep | As strict. P11 had no checker before, the other eleven keep their count, and a violation of P11 still fails a seed. `overload.rs` demands that P11 is checked. Nothing demands that the new check of a phone's guesses ever runs. |
| `while_the_fleet_is_full_an_answer_passes_updates…` | It expects a wait of 384 ms, and not 192 | As strict, since it is still an equality. The rule changed to the peak and 300 ms more: a third of 420 ms is two whole steps of 64, and a phone waits three times that. |
| `beat.rs` | A beat must be over `most - STEP`, and not over `most / 2` | Stricter above 4 ms, equal there, and weaker below. Beats must still meet, and `nap.rs` pins those of 1, 2, 4 and 6 ms. |
| `a-restarted-app-remembers-that-udp-was-blocked` | The second start loses its first datagram | Enough. With the app's record deleted before that start, it failed as it should, in one run. A machine that stalls for 120 ms could pass it wrongly, and it has no control. |
| The audit's `record_is_whole` and `is_doubted` | A watch need not decrypt, and a reply of up to 30 bytes is no doubt | Enough. A watch must keep to its path's ID, which has a planted fault, and the second change excuses less. The audit does not check a watch's proof. |
| `rebinding_hides_a_quiet_phone.py`, two tests of the simulator's world, `direct_return_bypasses_the_balancer`, and the count of a ping's datagrams | Their phones never watch | Enough, since each is about something that watches would hide. None of them covers the default any longer. |
| The balancer's sieve, and XDP against sockets | A datagram of 30 bytes is junk under load, and is left out of the comparison | Enough. The first is the documented rule, and the kernel's watches have a test of their own. |
| The balancer's echoes in `sockets.rs` | A packet that is doubted is sent again, for up to 20 s | Weaker. The owner, both addresses and the payload are still checked for each, but nothing bounds the doubts or shows that a thread was held up. A balancer that doubted half of a sound worker's packets would pass. |
| The library's `pair`, and its tests of resumption, drains and attendants | They start again if the client began a further handshake or tried another port | Nearly enough. A further handshake within 130 ms still fails, and each assertion must hold in an undisturbed try. A needless handshake or port that came only now and then, and later than that, would be retried away. |
| The model of NATS | Its stream's size limit spares packs | A gap: no seed meets a pack that is too large. On real servers such a pack waits, which is a known issue. |

### P4 and notices

P4 says that a balancer which takes traffic sends every valid ID to its owner. A balancer that refuses for a full worker does not, by design, and P11 covers that time.
But the checker excuses any notice, from any node, at any load, and however often. A share that never lapsed, or a balancer that refused for the wrong worker, would pass P4.
Only P11 would then object, in the few scenarios that declare an overload, or P8 and P12 if they took the fleet to be idle.
It should excuse a notice only while that balancer or that owner is past its capacity, and for the second that a share lasts. That is not built, and [the gaps in the checks](../docs/contributing.md#gaps-in-the-checks) list it.

### A door's 8 s

The manual says that a door closes after 8 s with neither the ledger nor half of its roll through NATS. Each heartbeat tells of revocations by itself, so nothing needs those backends to be heard at one instant.
The rule matches that, and a planted slow clock breaks it. It has two weaknesses, which the loosening did not bring.
It counts a backend as met whenever NATS joins the two, even if that one is paused or its heartbeat is lost. And it takes the roll from the agent that it judges.
So it is an upper bound only. `a_door_closes_eight_seconds_after_its_last_word…` and `what_has_waited_through_a_long_pause_is_no_word` pin the exact times.

## Tests that were deleted

| Test | What stands in its place |
|---|---|
| A phone that was turned away follows its message up in time for a reset | Three tests in `hush.rs`, with real refusals. As strict. |
| The Python dispatcher's | `languages.rs` runs both examples. |
| A far phone is not starved, in `fence.rs` | The case `two-live-phones-starve-each-other`. The fence's seeded test lost its exemption, so it is stricter. |
| Three of addresses, one of netlink, and two of a worker's strain | They moved with their code. |
| Five of the old shedder | The governor's tests cover stalls and quotas. **We found none for a flood that comes faster than a worker can drop it,** which is now a known issue of a lone server, **nor for `Framing::sender` on a tunnel's header.** |

The other changes add checks, or follow a changed signature.
