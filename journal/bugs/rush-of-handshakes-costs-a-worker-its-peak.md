# A rush of new phones leaves a worker little time for handshakes

Status: fixed

The overload benchmark showed it. On the virtual clock, a worker kept 64% of its peak at four times its capacity under a CPU quota, and 11% at twenty times.

**Cause.** A worker with a long lobby answers each new client with a Retry that names a time. That keeps its socket's queue short, and only that queue made it ask its balancers to refuse for it. So Retries took about two fifths of its time. They came late, so phones raced further handshakes, and each of those drew a Retry and booked a time too.
A client that a balancer had put off also returned under an ID that no notice could refuse.

**Fix.** The share of new clients leaves a worker about two Retries for each handshake that it begins. A client that returns adds a 1 to its first ID, where it added a 0, and heeds further notices. A balancer puts it off for 8 s at most, where it was 65 s.

| Part of the peak, on a twentieth of a core, one seed | Four times | Under a quota | Twenty times | Under a quota |
|---|--:|--:|--:|--:|
| Before | 88% | 64% | 47% | 11% |
| Further notices alone | 88% | 64% | 48% | 11% |
| The share alone | 95% | 95% | 89% | 85% |
| Both, with a longest wait of 4 s | 95% | 96% | 90% | 85% |

Those loads lasted 12 s. The share alone can leave clients waiting for up to a minute after the rush. With the shorter wait it needs the further notices, or all return at once: over 30 s under a quota, that gave 54 handshakes a second against 64, where there had been 35.

**Cost.** A balancer may answer one client every 8 s, where it did so once. Clients that it puts off are served by their place on its circle, and not in the order in which they came. Apps of the last release are still put off only once.

**Tests.** `faults/run rush-of-handshakes-costs-a-worker-its-peak`, `handshakes_at_four_times_capacity_are_each_served_once` and `a_client_that_returns_is_put_off_again_but_not_by_a_copy_while_it_waits`.
