# No control plane

## The problem

Two million sessions hold IDs minted under older keys while a fifth of the backends restart each hour. Every balancer
that we read (Katran, AWS's NLB, Envoy's and QUICHE's QUIC-LB code) maps a server ID to an address through a table, and gets keys
from outside. With a stale table Katran hashes the packet to some other backend, and NLB drops it.

## Options

All were weighed on paper; only the last was built.

| Option | Why it lost |
|---|---|
| Random keys in etcd, staged ahead and sealed under the fleet secret (our first design) | A store restored from a backup forks the keyring: two keys under one version. A balancer paused through three rotations wakes up ready and wrong. The fleet secret unsealed every key anyway, so the store bought little secrecy. |
| The epoch from the wall clock | No state at all, but no rotation on request, and one bad clock mints IDs that nobody routes. |
| A 2-byte server number and a table | 0.6% of random IDs route at 400 backends: 3,050 a second under the attack. And the table can be stale. |
| **The worker's address in the ID, keys derived from one secret, and a counter merged by maximum** | |

## What building it added

- **A daily rotation needs a clock, and we had ruled out the wall clock.** The epoch's age travels in heartbeats, in
  whole seconds and merged by maximum, and workers carry it too. It survives all balancers restarting with empty
  disks. Any balancer may raise the epoch, since two that do so together reach the same number.
- **"Merged by maximum" makes a bad disk contagious.** One state file from another fleet, at epoch 1,000, would
  drop every key in use. The file is therefore tagged with a key from the secret, not with a checksum.
- **A refused rotation is not remembered.** A balancer that kept the request and an operator who repeated it
  would rotate twice. The request names the epoch to leave, which also makes a replay harmless.
- **Two secrets.** We first meant to track which secret each peer understands. Sending every control message under
  both, for the minutes that a replacement takes, removed that state.
- **Soft state forgets who needs a key.** Random seeds found two ways to drop one too soon. A drain closed the sessions of phones without coverage, and
  its goodbye then reported no key in use. And balancers that restarted while a worker was paused rotated past its key. Both now leave a *hold*, which
  heartbeats carry, and a balancer with nobody to catch up from assumes the worst for 200 s.
- **Balancers that restart together cannot vouch for each other.** With old disks and every backend paused, they made each other ready at a
  stale epoch and dropped valid IDs (seeds 3061953, 6197433, 7092680). Now one needs the epoch from a worker, or from a balancer that has caught up.
  We first let them give up after 10 s, so as to reset the phones of backends that had all died. Seed 7092680, with a pause of 25 s, still broke P4:
  no wait tells a dead backend from a paused one. A worker that is itself starting does count, or no new fleet could start.
