# An audit from the manual alone

**The problem.** The first audit played one story on one fleet, and passed 38 of 38 checks at the first release. That
release had known holes in P2 and P3. So the pass said that the story was narrow. A second reading also found that three
allowances, each added after a failure, were wider than the promises.

## Options

| Option | For | Against |
|---|---|---|
| Lengthen the one story | No new machinery | It took 11 minutes already. Most faults also need a fleet of another shape: with 4 balancers and 4 backends, a balancer cut from its peers has no majority, so it cannot give a wrong verdict |
| Several stories, side by side | Each has the fleet and the phones that provoke its faults. A short run stays near 100 s | It wants 12 cores to keep time |
| Draw every fault at random | Finds the unforeseen | A minute of real time holds four faults of 14 s. The deterministic simulator does this far better |

The choice is several stories: six at first, now eleven. Planted faults show only that a check reads the record. The better evidence is that the new
stories fail on the first release, wherever it was known to be wrong, and pass since the fixes.

## What the new stories found

| Fault | Shown by |
|---|---|
| A live backend was declared dead by a balancer cut from it, while the others exchanged no heartbeats (known), or were merely cut from that balancer | `partitions`: 10 of 28 sessions reset |
| A phone that only acknowledged waited 20 s for its reset (known) | `deaths` |
| Five of six backends lost in silence drew no reset (known) | `deaths` |
| With every worker full, a new client got silence and no refusal | `trials` |
| An acknowledgement that waited 12 s in a paused balancer stretched the backend's probe timeout to 14 s, and the downstream stalled after lost coverage | One of four dark phones in a full run |
| A NAT rebinding during a drain lost a photo's receipt. The photo was sent again, 20 s later | One of 1,045 photos in a full run |
| A rotation suspends the standby path's one round trip; the manual did not say so | A margin of 8 ms in `standby_echo` |

## What went wrong

- A run on an overloaded machine excused 935 cases, and would have passed had none been infinite. Hence `VOID`.
- The first attempt to provoke the stalled downstream provoked nothing: on a 20 ms path no acknowledgement is in flight when
  the balancers pause. On 300 ms paths the timeout stretched to 28 s, yet data still flowed, because the window was not full.
  So the cap on the back-off has a check of its own.
- Nothing provokes the lost receipt on purpose. A pass says little about its fix.
- The bound on unread bytes was cut to the documented window, and failed within minutes: the window had just been widened,
  in the manual too. The bound follows the manual.


## Later full runs

| Commit | Failure | Outcome |
|---|---|---|
| 5a20282 | One drain in 225: the NAT rebound in two handshakes running, and the next session took 5.3 s of 4 | The client now restarts such a handshake |
| 5a20282 | 150 connections through `homing connect` hung | The trial's own service cancelled the wrong echo |
| e9b7f47 | A phone moved in mid-handshake. The session that it left held a key and the old secret for 180 s | As the manual allows, and still so. That phone now waits for its first session |
| e9b7f47 | A packet that arrived 4 ms after its session's close counted as lost | The check was wrong |
| e804100 | The first release's client missed two receipts in drains | Its fix is in the client, so those are counted apart |

## Following the manual as it tightened

The plant `photo_sent_again_after_a_drain` was missed once. It had landed on the last release's client, and showed a hole: any
rebinding between a session's last packet and the backend's exit excused a repeat, even if the phone had closed the session
long before. The exemption now needs a session that the phone left open. Each client has a plant, with such a rebinding.

The old stories could not time a relay: a phone sent 10 packets a second, and no relay ever failed. `recoveries` does both. Run once on
18dfe5d, from before the fixes, it failed six of its seven new checks:

| Check | On 18dfe5d |
|---|---|
| `relay_is_found` | 29 packets lost after the bound |
| `failed_relay_is_left` | 35 |
| `retired_id_lingers` | 20 of 132 overtaken packets lost |
| `unready_without_a_backend` | All three balancers were ready |
| `no_session_in_a_drain` | A handshake was answered 462 ms into the drain |
| `reports_draining` | A worker served for 3.1 s after `/ready` had stopped saying `draining` |
| `waking_loses_nothing` | Passed: these phones do not fill a socket. So a pass says little about that fix |

No session ended there either, so the two silences also say little about theirs: the phones' own packets find a gap of 30 ms.

`recoveries` first rotated its keys after the silences, and waited a minute for rotations that the manual says must wait. It now rotates first.

## The full runs at f9ffcc3

| Failure | Cause | Outcome |
|---|---|---|
| `racing_stalls_nothing` was `VOID` | Nodes and recorders ran late 8,279 times on a crowded machine | `faults` was repeated on a quiet one: late 39 times, and none of 18,904 echoes excused |
| In that repeat, the old secret was not retired in 40 s | The story killed a balancer at 6.843 s, and a phone's close went there at 6.883 s. The backend pinged the session until its idle timeout | The story was wrong: see below |

## Sessions left behind

A close is not repeated, so a lost one leaves a session that holds its key and secret until the idle timeout. So does a phone that moves between its
last handshake packet and the confirmation. The stories waited a flat 40 s for a secret, and `keys` 30 s for a rotation.

| Option | For | Against |
|---|---|---|
| Keep phones from closing near a fault | No new check | It changes the workload, and avoids the case |
| Always wait 180 s | Simple | A secret that is held for no reason would pass |
| Keep the old bound, unless the wire shows such a session | As strict, and it tests the idle timeout too | The checker must know which IDs a session holds |

The choice is the last. The case is rare, so `waits` provokes both kinds. It measured 0.4 s from the idle timeout to the retirement.

- The checker could not see a session left in mid-handshake: it found sessions by their phones' packets, and our client sends none before the confirmation.
- `waits` first failed, with a session that ended after 60.7 s. aioquic offers an idle timeout of 60 s, and the lower offer holds. It now offers 180.

## Direct return, IPv6 and the crowd

A layout is a suffix on any story, so every check and plant applies to it unchanged. A host's IPv6 address ends in its IPv4 one, so the record
keeps one name for it. None of these found a fault in the product. Three found faults in the audit:

| Failure | Cause |
|---|---|
| One reply in 68,497 came from one balancer's address and another's port | A wildcard balancer stood in for a dead one. Only the audit gives each a port of its own |
| The plant `first_idle_worker_speaks_for_all` was missed | It put its events out of order, so only the last drain counted |
| 1,733 of 4,541 moves in `crowd` drew no data on the new path | The router still delivered to a network that the phone had been told was gone, and the echo came that way. Every story had that leniency, and none has now |

A change to the PROXY header's reader also failed `upgrade` once: the last release gives IPv4 addresses as mapped ones.

| Product | Audit | Full run |
|---|---|---|
| ada5e23 | ada5e23 | All 8 stories passed |
| ada5e23 | Before the mends above | 3 of 6 passed |
| ada5e23 | `waits` alone, mended | Passed |
| cf3e92a | 68a4be8 | All 14 passed |
| 590f6e6 | 3a28de8 | 14 of 15 passed, and so did all 12 of a short run. In `recoveries`, two checks had nothing to judge: see below |
| a2b6fc0 | a2b6fc0 | 13 of 15 passed. Both `recoveries` showed [a fault in the product](#two-pauses-counted-as-one) |
| b7c9902 | With deaf backends in `deaths` | Seven stories, on a crowded machine: `recoveries` in all four layouts, `deaths` in two, and `partitions`. All passed |

## Two pauses counted as one

At a2b6fc0, a backend that was paused for 6 s, ran for 31 ms and was paused for 6 s more was declared dead in 3 of 8 episodes, against P3. In two of the three it sent phones nothing in the gap.
94899ae had just made a waking worker read its backlog before it sent anything, and the forger's mend had just put replays into that backlog.
Since 51d801a it sends its heartbeats first, and 16 of 16 episodes passed at b7c9902.

## Lost disks and a flood of handshakes

The manual gained a search for a lost epoch, so `amnesia` plays it. `crowd` now ends in a flood of handshakes. Both passed on the product at once, and each first showed a fault of its own:

| Failure | Cause |
|---|---|
| Two checks of `amnesia` had nothing to judge | The forger replays nothing until it has seen a handshake, and no phone dialled after it began |
| The same in a full run's `recoveries`, where the attacked phone never had to dial again | The first mend had covered one story only. The forger now replays without waiting for a handshake. Short runs of `recoveries` had had replays only in their last 6 s |
| A plant of one handshake past the limit was missed | The check counts over 9.5 s of the 10, so it sees only an excess of about 5%. The plant now adds 50 |

## The runs at 157798c

The full run failed one check, `downlink` in `upgrade`: a move took 518 ms of 500, with no lateness recorded. It came 4.2 s into the story, and the first node was upgraded at 10.8 s,
so both ends were of 03ee914. The other 14 stories passed. That run stays failed; [the check was then replaced](#a-miss-by-the-last-release).

| At | On the wire |
|---|---|
| 4.168 s | The backend first hears the new path, whose round trip is 300 ms, under ID 25 |
| 4.320 s | After a rotation, it sends a new pool of IDs by the old path |
| 4.382 s | A raced copy of the phone's packet retires ID 25, 150 ms ahead of the true one |
| 4.471 s | The true response arrives under ID 25, and draws nothing. Nor does the challenge beside it |
| 4.686 s | Data goes to the new path, after a second challenge |

That fits the release's forgetting a retired ID at once. This code keeps one for 1 s, which `retired_id_lingers` checks.

A story that is not kept then made the race on purpose: 12 raced phones migrate for 70 s, while a rotation is asked for every second. A move met the race
if a copy retired its ID between its first packet and its response.

| Fleet | Phones | Moves | Missed P8 | Met the race | Slowest of those, past a round trip |
|---|---|---|---|---|---|
| 157798c | 157798c | 825 | 0 | 27 | 57 ms |
| 157798c | 03ee914 | 408 | 0 | 7 | 58 ms |
| 03ee914 | 03ee914 | 408 | 0 | 12 | 189 ms |

So the release is slow in that race and this code is not, though the miss itself did not recur. The short run passed all 12 stories.

## A miss by the last release

The record confirms the cause above. The phone, its backend and the balancers were all 03ee914, and no node of 157798c started until 6 s after the move had ended.
So `downlink` was wrong there: no change to the audited code could have made it pass. The manual promises that the two releases work together, and lists
the retired ID among the old one's faults. The miss is real all the same, and a fleet can show it until its backends are upgraded.

Opinions differed. The auditor who made the run left the check alone, "since the miss is true of a fleet not yet upgraded". The one who replaced it agrees that it is true, and
so the manual says it and the report counts it. But it is true of that fleet whatever commit is audited, so it is no verdict on one.

| Option | For | Against |
|---|---|---|
| Leave the check | No exemption | Any commit fails by chance, and passes by chance |
| Start `upgrade`'s attack or rotations later | No exemption | It changes the workload |
| Leave out every session on an old backend | Simple | It hides what new balancers and phones do to them |
| Leave out this race alone, where only the old release ran | Every move that the audited code touches is judged as before | The same race on an old backend still fails a run if the phone or any node is new |

The choice is the last. Such a move is counted, and must still finish within the bound from the first packet under its next ID.
Five plants write the same miss, 18 ms late, into a record, see that it is set aside, and then change one fact: the backend's version, a balancer's, the phone's,
the raced copy, or the finish. Each then fails. Judged again, the failed record has 890 moves in time and one set aside.

`races` now makes the race in every run, and `downlink_when_outrun` fails if it finds none. Its one trial was against the `homing` binary of 03ee914:
30 of 304 moves met the race, 3 of those missed P8, by 1 to 72 ms, and no other move did. So the story catches the real fault as well as its plant.

A second reader confirmed the change (c3480d8), and also a2b6fc0 and 674d0d4, by reading them. One full run and one short one of 157798c followed. Both passed, and
neither set a move aside. They were the first runs of `races` on that code: 74 and 28 moves met the race, and all had 194 ms or more to spare.

## The runs of release 0.1

On 157798c, a full run passed 443 of 443 checks and caught 187 of 187 plants, over 6.5 million datagrams and 602 node faults. A short
one passed 366 of 366. With 1% loss, 1 of 22,599 moves was late on the uplink, and none on the downlink.

## The store, dispatch, detours and overload

The manual gained P10, P11, dispatch, tokens that lapse and the phone libraries. Four stories follow it: `stores`, `depot`, `detours`
and `overload`. The upgrade now starts from release 0.1, so the three allowances for its predecessor are gone.

Overload needs a bottleneck that the audit's Python router cannot be. Burning processors would have made every other story late. So
`tc` gives the backend a link of 16 Mbit/s with a queue of a second, and 500 clients dial a balancer directly.

| Found | Evidence | Outcome |
|---|---|---|
| A backend whose folder was swapped in mid-run refused a photo for good, as a conflict with one that only the wrong folder held | 7 of 680 conflicts | Fixed |
| A backend that sent but did not hear kept its sessions past P2's 15 s | 9 of 62 sessions, at 15.7 to 16.7 s | Fixed |
| A balancer that was muted for 10 s held up the seventh rotation | 197 s, against 30 s | Fixed |
| When 500 uploaders arrive at once, receipts almost stop for 6 to 12 s, and pings wait for the whole queue | Work at 68 to 101% of its peak in four runs; the longest ping 1.1 to 3.6 s | Improved: one later run had 93%, and 0.51 s |
| After stalls of the machine, phones waited 500 ms, not 150 ms, to try another port | 8 of 1,024 pings over 500 ms, the longest 1.1 s, in one run of six | Open |
| A worker dropped a new packet 87 ms after it woke | 1 of 205, in one run of eight | Not seen again. The manual now says that the kernel drops packets while a queue grows |
| A photo was refused as `full` after space had been freed | One run of four | Fixed |
| Without NATS, a starting backend waited for its next poll though its store was ready | Ready after 5 s | Within the manual |
| The manual says that only a lone backend can mistake a new store for the fleet's. By its own rule, so can any that find no proven one | By reading | The manual now states the limit |

### Where the checks were wrong

Most came from one change: our client now opens ports and second sessions by itself, and the checks took a phone for one socket.

| The check took | For | Now |
|---|---|---|
| The rebinding of a spare port | A move | Only the socket that last carried the session's data counts. A first mend looked at later packets, so a session that never recovered would have excused itself; a second reader saw that, and it has a plant |
| Data to a second port of the new network | No data | Any port of that network counts, and the clock starts at the first heard |
| An ID that waited in a paused balancer | One minted late | That wait is an outage |
| A stream begun after a drain, on an idle second session | A loss in the drain | Only its typed end is judged |
| The store's witnesses and empty folders | Replaced photos and left-over uploads | It looks at photos and files |
| The ports that a client tries in a silence | Moves, which set P2's packet aside | They excuse nothing. A missed plant showed this |
| Data to a NAT's next address, as coverage returned | No data | It counts |

One bound was widened. The audit gives a node 3 s to be ready. A backend now gets them from the end of its store's outage, and gets
the manual's 5 s poll on top while NATS is away.

### A busy machine

Beside other work, at a load of 35 to 50 on 32 cores, the router fell as much as 7 s behind, and up to 18 checks of P7 and P8 were `VOID`
in a run. Some also failed, as moves were overtaken by the next. Twelve stories were repeated on the same binaries, a few at a time and at a
higher priority, and every timed check then passed but one rotation, where the check was wrong. So the machine explains those late answers.
It does not explain the late detours, since it ran only 12 ms late then.

## Slow services and stalled nodes

The manual was rewritten, and its promises were listed again. Two had no story, and both had been broken at scale while the audit passed.

| Promise | What the stories lacked | Now |
|---|---|---|
| Sessions outlive an outage of the store or NATS | `depot` stops a service for everyone at one instant, once. No backend ever looks better than another | `brownouts` gives each backend TCP links of its own, which grow slow, silent or broken for all, and then for one |
| Overload ends when its cause does | Nodes were paused for seconds, or for 20 ms | `stalls` stops them for 50 to 300 ms under a light load, and then kills a balancer |

`brownouts` also tries `homing.via` and `homing.online`. A request that has waited on a slow link still reaches the store after its sender has given up, which tests P10 too.

| Check, in a short run | fbcb039 | d9dfc6b |
|---|---|---|
| Sessions sent away in shared outages | 68 of 97 | None |
| A backend that alone loses the store hands its phones over | It did | It kept all 7 for the 25 s, while the others stored photos in 1.1 to 1.6 s |
| Stalls after which a backend stayed busy or full for over 1 s | 13 of 35 | None |
| Share of the time that a starved backend was busy or full | 90% on one, none on the other | None |

So the cure for the first row broke the second: on a sluggish store, no other backend counted as prompt. At 87ff28a both pass.

The first `stalls` passed on fbcb039: stalls at least 50 ms apart provoked nothing. It now stalls the balancers too, and then leaves backends only 20 to 80 ms between stalls.

### A move that went on from an earlier port

`downlink` looked for data only at ports opened after a move. But a phone whose NAT rebinds may already have a second port open, and the design lets it go on from there.
Among the 3,531 moves of one `stalls` record, those that met a stall included, one read as endless and had taken 28 ms.

| Option | For | Against |
|---|---|---|
| Leave out moves with an earlier port | Simple | A session that never recovered would excuse itself |
| Take every address of the network | Simple | Data to the address that the NAT replaced would pass |
| Take each port that the NAT has not replaced, once the phone has been heard there since the move | Only data that the phone can get counts | None found |

The choice is the last. It also ended a leniency: data sent to a standby path before a move had counted for it, in 2 of 4,307 moves of a `crowd` record.
Four plants rewrite a rebinding to use an earlier port, see that it passes, and then change one fact. Each then fails.

### Full runs of 0.2

Stories were played one at a time, at a load near 48 on 32 cores, while fixes landed. Those not listed have had no full run of 0.2.

| Story | Product | Result |
|---|---|---|
| `stores`, `overload` | 9ba270c | Passed |
| `detours` | ef4b786 | Passed |
| `upgrade` | 6ae54b2 | Passed |
| `deaths` | 4fcaff4 | Passed |
| `depot` | d9dfc6b | 6 of 32 checks failed. It was started without the phone library's bindings, which explains five. A short run of 4fcaff4 then passed |

The sixth was a backend that took 9.0 s of 8 to be ready. It logged that its store did not answer, and the other three were ready within 1 s. Its Garage node had been
wiped earlier, and was still refusing handshakes from its peers. That points to Garage, but the record does not prove it.

A short `faults` at 87ff28a was `VOID` on `any_balancer_routes`: balancers' public sockets dropped 258 of 18,708 packets under a light load, and nothing ran over 86 ms late.
Two earlier runs had lost 13 and none. The audit cannot tell a full buffer from a balancer's own shedding, so the cause is open.

## The last two runs of release 0.2

A short run of e0665b5 passed 13 of 19 stories, on a machine that was also building. It found two faults of the product, and both are mended:
[two receipts from a cloned folder](proving-a-shared-store.md#a-witness-for-the-wrong-folder), and [a restarted balancer that lost its traffic](fewer-cores.md#narrowing-onto-another-processs-sockets).
`recoveries` lost 3 packets of 9,177, and that was not explained. Three more stories failed or were void on timing while the machine ran late.

The full run of 350c820 passed 18 of 22, five of those six among them. [The results](figures-before-the-proof.md#random-scenarios-and-the-audit) list the other four, none of which is mended.

- In `faults`, every packet of a stock client was raced, so each original was a duplicate, and a duplicate never moves the way back. Its replies stayed on a balancer that was cut off for 12 s. The audit's balancers
  have different public addresses, so the worker had no other to use. Following a duplicate while the present way is known to be dead might mend it.
- In `trials`, two backends' trial writes of 512 KiB probably did not fit beside 600 kB of photos, so a store of 1 MiB stayed full for 16 s.
- In `overload`, the check's "peak" is only half of the link, so it lets a halving pass.

## The full run at 653945b

**At 653945b, on a heavily loaded machine, 14 of 22 stories passed**. Eleven of those pass only because `nodes_stay_up` was loosened after the run, to allow for a backend's wait to prove its store.
No check of P1, P5, P6 or a receipt's truth failed. Seven of the other eight ran again, still under load.

| Story | What failed | When run again |
|---|---|---|
| `depot` | 372 of 713 photos were still queued, whole, on their phones | **171 of 705 were,** by an [open bug](bugs/photos-outrun-a-busy-garage.md) |
| `brownouts` | Phones were handed over late in an outage of the store | **It failed again,** and was not traced |
| `faults`, `faults+direct+ipv6` | P2, P3, P4, P8, racing and drains, with the audit up to 8 s late | **P2, P8 and racing failed,** with it 3 s late. The product is not cleared |
| `stalls` | Two checks, and four were void, with the audit up to 7.7 s late | **Three were void** |
| `keys` | Memory reached 4.1 MiB, where 4 are allowed | A short run passed |
| `crowd+direct` | Seven checks, with the audit 4 s late and its router out of addresses | A short run passed |
| `detours` | It was void, since the audit ran late | It passed |
