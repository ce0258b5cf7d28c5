# Some checks failed now and then on a busy machine

Status: partly fixed

Repeating the checks of CI on a few busy cores found these. In each the check was wrong, and the product did not change.

| Check | How it showed | Cause | Fix |
|---|---|---|---|
| `interop::quinn_server::migration` | The NAT saw 14 addresses and not 13, in 4 runs of 24. | A dial tries another port when its answer is overdue. | The test counts from the end of the dial. It holds the dial's ports, and those that a silence brings, to what the client's constants allow in the time taken. It now also waits for a packet from each of its twelve sockets. |
| The gateways' `paths.py` | A case passed, and then ended with "Directory not empty", in 1 run of 12. | It removed its folder while the fleet was still writing there. `roaming.py` and `stalled.py` did the same. | A folder that cannot be removed fails no check. |
| The phone's `job.py` | It found no `connected` line, in 1 run of 20. | The app told of its first update before it told of its session. | It waits for that line. |
| `a_phone_that_does_not_read_backs_up_and_a_bad_request_is_invalid` | No answer was `backed-up`, in 3 runs of 5 on two cores. | A backend drops updates that have queued for 200 ms, so too few of the burst reached the phone. | If the backends report such drops and every answer is `unknown`, the test sends the same burst to a new phone. |

Three more races were found by reading, and were not seen to fail.

- The test of a draining balancer bound a port and closed it, to give it to the balancer. [Another test's child may still hold it](xdp-test-meets-its-own-port.md). It now uses a fixed port at its fleet's own address.
- The store's fault test started a backend 0.2 s after killing the one on its ports. It now waits for that one to end.
- It could also give two Garage nodes one port.

`dial-behind-failed-balancer` failed in 4 runs of 15 with a load of about 90 on 32 cores. The dial was not the cause: on three cores beside 16 spinning
processes, 357 of 400 apps were late with the hung balancer, and 331 without it. Each app spends about 50 ms of CPU before it dials, so 40 a second need
two cores. The case also polled for the photos from 400 threads, and every receipt waited for a shared disk. It now polls from one thread, keeps its store
in memory, and takes the highest priority. Its bound, workload and three tries are the same. On six cores beside 18 spinning processes, the old form had a
median of 0.49 s and failed, and the new one had 0.08 s and passed its three tries. It still needs about three cores.

**Dispatch's tests on one core.** With all 52 started at once on one core of a busy machine, 33 failed in one run and 20 in another. Of those 53, 32 gave up after 60 s before their fleet had started.
As a control, each ran alone on one core beside a spinning process, and all 52 passed. That is how Cargo runs them on one core, so the main cause is 52 fleets on a core.

**What is left.** Two of the 53 were failed assertions and not timeouts, and neither was traced. One was in `a_backend_that_cannot_wait_for_nats_says_what_it_drops`, which reads the log as soon as the backend has exited.

## Two expected failures that could pass

Each passed once in a full run on a busy machine, which turns CI red. Both faults were in the set-up, and neither check was changed.

- `restore-before-any-mark-goes-unseen` filled its bucket by changing the service's handler, which missed the connections that were already open. A mark could get through on one, and the restore was then noticed. The bucket now fills by a flag.
- `killed-backend-loses-the-arrival-that-it-holds` mended its cut just after the kill, and the dead process's kernel could then still send the arrival. The case now destroys that connection, as the machine's loss would.

Each then failed for its stated reason in twelve runs of twelve, and passed its control.

An independent reading of the second saw it pass 4 times in 8 before that change, and fail for its reason 12 times in 12 after it. But `ss -K` needs a kernel option, so the case now also waits for the backend to lose NATS before Ann arrives. That alone gave 8 in 8.

`erased-body-stays-in-the-ledgers-files` broke once, when a running backend's passing file went between the case's listing and its reading. The case now takes a file that has gone for empty. Its check is the same.

An independent reading of `restore-before-any-mark-goes-unseen` saw two marks get through the old set-up, and finds the new one as strict. A mark that is on its way as the bucket fills cannot spoil it on any machine, since the ledger has recorded its beginning before the backup.

## A phone that had already left Wi-Fi

At a load of about 120, the phones' `services.py` waited in vain for "moved cellular" after it silenced Wi-Fi. The phone's log showed four earlier moves to cellular with no fault, as a starved machine makes Wi-Fi look late, so it was there already.
An earlier mending had covered only the loss of Wi-Fi. Both faults now first wait until the phone is on Wi-Fi, for up to 90 s since it may stay away for 60, and count moves from that line. The move and its limit are demanded as before. That race was not forced.
An independent reading found the move and its 60 s demanded as before. The set-up is looser: it has 90 s to be on Wi-Fi, and a needless leaving of Wi-Fi just before the silence no longer fails it.
