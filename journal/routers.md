# A router that drops a failed balancer

**Problem.** A stock client keeps its source port, so behind a dead balancer it waits for the router: the BGP hold time.
The goal was 1.2 s at the longest.

**Options.**

| Option | Notices | Verdict |
|---|---|---|
| BGP's hold timer | A silent machine, in 3 s at the protocol's least, and 60 to 240 s by default | Too slow |
| BFD between BIRD and the router | A silent machine, in 300 ms | Kept. It cannot see a dead process, because BIRD goes on answering |
| BFD or BGP inside the balancer | Both | Not built: a routing protocol in the product, for what a shell loop does |
| The public address added to and removed from `lo` by a health check | A dead process | Not built: a draining balancer needs the address to send its last replies |
| A static route that a health check enables | A dead, frozen or draining process | Kept |

**Measured** with `deploy/router/trial.py`, 36 aioquic sessions, three balancers failed in turn, on a busy machine. The longest waits:
killed 318, 212 and 262 ms; frozen 602, 505 and 505; machine unplugged 530, 423 and 440; drained 10, 14 and 10.
The first two are the health check's gain alone, since BFD stays up in them. The third is BFD's alone.
A frozen process costs the check's 300 ms of patience, and a client's doubling timeout rounds each wait up.
