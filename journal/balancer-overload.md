# A balancer's thread past its capacity

**Problem.** A balancer short of CPU never recovered. Its 16 MB queue held packets for longer than a challenge lives, so it spent
all its time on packets that were no use.

**The floor.** A thread that reads a packet in order to drop it still pays the receive path. At four times its capacity that leaves it
little for forwarding, so the excess must be dropped before it is queued, where the thread pays nothing.

| Option | Verdict |
|---|---|
| A smaller socket buffer | Bounds the wait, but drops photos and moves alike, and throws away what a short stall would have kept. Reasoned, not built |
| Read everything, and drop by age and class | Pays the receive path for every dropped packet. Reasoned, not built |
| A socket for each class, chosen by a `SO_REUSEPORT` program | Needs no controller, but its indices break when balancers share an address or step aside. Reasoned, not built |
| A socket filter that lets in a share of senders for each class | Built |

The filter admits whole senders, since a move needs several packets in a row and random loss would waste most of those that passed.
It sorts by length and first byte, which is all that a balancer can see.

**The controller,** on a model of the queue with loads of up to eight times capacity:

| Version | Outcome |
|---|---|
| Scale the intake by the queue's wait, at most by half | 563 ms of queue still stood after 1.5 s |
| Aim to empty the queue by the next decision | It overshot, and did 90% of its capacity while it crept back |
| Remember the capacity measured while there was a queue | Full rate, but 160 ms to notice left 1.1 s of backlog at eight times |
| Decide every 20 ms, and let the estimate of capacity fall by a tenth at most | Within 5% of capacity and 60 ms of queue on 40 seeds. A stall of 700 ms sheds nothing |

**With real processes,** the thread held to a tenth of a core, the filter by itself (before phones changed ports or backends held
anything back): moves did 86% of their peak at twice capacity and 54% at four times, and were normal again after 2 and 8 s.
Photos did 43% and 11%: the thread forwarded at its full rate, but every upload ran at once and none finished. So a balancer that
sheds tells its workers, who let fewer uploads run.
