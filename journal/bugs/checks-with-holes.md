# Some checks excuse known bugs, or would miss a fault

Status: partly fixed

The audit's own plants and a reading of the checkers found these. A reader who wrote none of the checks then [judged each excuse](../what-the-checks-excuse.md), and narrowed six.

These are mended too.

- The audit's `overload` story took the rate of 12 uploaders for the peak, though they fill about half of the link, so a halving of the work could pass.
  The work must now also be half of the link's rate, which no halved figure can reach. A short run did 1.30 of 2 MB/s.
- The simulator excused `OutOfIds` even while an older or standby path answered. It now breaks P9 if any port that the phone still has was answering that session.
- `crowd+direct` gave no verdict, because each move searched every phone's paths. With an index, a short record is judged in 22 s with its plants.
- `scenarios/failures/run.py` printed violations and exited with 0. It now fails on them.
- A socket test of the balancer failed once on a loaded machine. [A race for ports](two-balancers-take-one-port.md) makes it do that.
- The trials checked resumption only over HTTP/3. They now resume the courier's sessions too, try both kinds of ticket on forwarding, and see that a certified client gets none.
- A reset in `client_cancels` could hide a last chunk that the trial's reader had buffered. Those bytes now count.
- `rotates_by_itself` excused any number of early rotations while a balancer was missing, and its first bound was too wide to matter. It now excuses one for each node that falls silent.
- A plant in `depot` ended the judging with an error if the last queued photo had not reached the store.
- `a_busy_fleet_leaves_few_objects_behind` allowed 40 objects, and two for each recent receipt. It now counts those that outlast 14 s, and allows the 15 that the design keeps.
- The audit's router ran out of addresses after 64,000 paths, which a full `crowd` reached on a busy machine.
- A test of a full gateway ended before the upload that was being read could have been reset. Its successors run for ten minutes of a still clock, and fail if progress does not restart the wait.
- `a_request_that_is_cut_off_is_let_go_though_its_service_does_not_read` failed on a busy machine. If the server's thread stood still for 600 ms, the upload stopped with quinn's congestion window full,
  and quinn then never sends its close. A planted stall showed that at once. That client now has no congestion control, and passes with the same stall.
  Real stalls of up to a second came as the gateway connected to the service, which could then also answer before it was asked. The upload now begins once the request has arrived.

Independent readers found five more that were looser than they had been, or than the manual allows.

- `nodes_stay_up` gave a backend without dispatch 5.5 s even if its store was well. It has 3 s again, unless the story holds back each of its syncs, which is the manual's store in trouble. A plant shows it.
- `rotates_by_itself` took any fault of a backend for silence. A drain or a failed service no longer counts, and a cut link counts only if it leads to a balancer that misses another. A plant shows it.
- The simulator excused a scaled-down fleet once any balancer had restarted. [No restart excuses it now](scale-down-excuse-too-wide.md).
- `replaying_the_ids_of_forgotten_workers_undoes_no_majority` first let ten votes lapse. It now also asks for the verdict with no such wait, when the ten were found dead or an operator has dismissed them.
  That showed [a bug](restart-just-after-forget-absent.md). Its first form asked 3 nodes of 15 for a verdict, which P3 forbids, since the twelve may serve that worker beyond a cut. A test now holds them to that.
- `backend-outside-the-network` expected service only once the network was right. The demand that it dropped is the case `lone-narrow-balancer-drops-a-backend`, which fails as [a known issue](backend-outside-the-network.md).

## An independent reading of the older checks

A reader who wrote none of these changes compared `docs/promises.md` and seven files of `faults/cases` with a895c637. One check was looser than it had to be, and is strict again.

| What changed | Verdict |
|---|---|
| P3 on a quorum of 1 | No narrower. A lone balancer that cannot reach an owner was already "no running balancer". But 0.3.0 spared those sessions, and they [are now reset after 12 s](lone-balancer-never-reports-its-last-backend.md). |
| P4 | It only says who drops the packets. |
| What `recover` can name | Narrower than this page was, but it is what 0.3.0's `photo-store.md` said, and no record of those photos is left. |
| `__init__.py`, `events.py`, `simulated.py` | As strict. The flood of junk keeps its bound, and now meets it. |
| `dispatch.py` | As strict. The old case moved to a recent NATS, but `old-nats-keeps-a-hung-backend` plays its story on 2.9, and passes. |
| `tunnels.py` | As strict. Only a reset in `connect` is passed over, and every check that wants a tunnel also wants its echo. |
| `waits.py` | Slightly easier, and rightly. The link keeps its stated rate on a busy machine. Marks cross it free, as requests with no body always did, and photos and trials still pay. |
| `buckets.py` | Looser. It allows one `HEAD` for each photo, reads of marks, and four marks a second, all of which the proof of a write needs. It also allowed any number of listings of the marks, though listings were its bug. It now allows only the sweeps. That bound was not seen to fail. |

Three cases that nobody had seen fail were played on builds with a planted fault, and each failed.

- `honest-headers-fail-the-signature`: with cookies joined by commas, with values left untrimmed, and with `te` or `expect` signed.
- `plain-updates-below-a-key-keep-their-order`: with updates that need no check passing those that wait for one, in 3 runs of 3.
- `filler-reaches-a-far-watcher`: with filler sent before NATS has said that nobody listens, in 3 runs of 3.

## What is left

These holes are left. **No case shows them,** since they are faults of the checks.

- The simulator has no checker for P11.
- Its P4 counts two unanswered packets in a row, so it misses a brief or partial loss, unless a balancer chose the wrong owner.
- The audit does not cover XDP, scale, power cuts, stores other than Garage, Kotlin or Swift.
- `queue_outlives_the_app` calls a photo lost that is still in the phone's folder when the story ends, so [a store that falls behind](photos-outrun-a-busy-garage.md) fails it.
- `bounded_memory` samples once a second. A balancer that had grown by 2.7 MiB and then stayed level failed its 4 MiB in `keys`, by a peak of one sample just after a reload.
- `versioned-bucket-slows-with-every-photo` would miss a mark for each photo on a machine that stores under four a second. It also ends before any mark is deleted, and by the code each sweep lists from the start, past every deleted one.
