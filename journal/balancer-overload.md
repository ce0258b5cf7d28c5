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

## The second round: work that was let in and then wasted

The benchmark was mended first. A quota of 1 ms in 10 froze a busy process for 27 ms at the median, so the node now loses its core in slices of 2 ms.
A busy machine changed a thread's capacity by a factor of two from second to second. So the design was done on the virtual clock, where
`bottleneck = { of = "thread" }` runs the product's sieve. Unless marked, the figures are from there: one seed, 12,000 datagrams a second with
noise added, and about four times the capacity.

| What was wasted | Change | Before | After |
|---|---|---|---|
| A slow thread took over a second for one burst, and its queue grew to 5 s | A turn lasts about 5 ms, and what has waited 150 ms is dropped unread | Real: 16 moves a second at 4,000 offered | 1,138 at 3,000 offered, with the next row |
| The sieve cut handshakes off halfway, and swung | New clients rank below handshakes under way, and measurements are averaged | Real: 630 handshakes a second | 854 |
| Piled-up pings and padded challenges are large, so they were shut out as uploads | After 500 ms large packets share the small ones' arc, within half the room | 5,049 pings; 1,022 moves | 14,538; 1,391 |
| A phone gave up the very port whose answer said that the fleet was full | It keeps that port | 483 moves in the second second | 1,366 |
| An upload that lost every large packet tried other ports with small ones | Large packets are thinned at random | Real: 19 photos a second | 63, but runs varied as much |
| Workers took a balancer that chose handshakes for a full fleet, and sent Retries through it | A heartbeat says what is shed, and small packets are cut only if they alone are too many | Bystanders' p99 552 ms | 237; 287 to 296 after later changes |
| A queue of 20 ms, met twice, sets off the phones' search | A target of 10 ms and a quicker correction; 8 ms is kept | 1,286 handshakes; p99 1,015 ms | 1,440; 235 ms |

Two smaller changes were not measured by themselves. A waiting upload resends nothing past its opening. A sieve stays for 60 ms unless the next differs
by a tenth, since attaching one takes 125 µs. A sieve also needs a socket that the thread cannot empty, because two stalls in a row had looked like a growing queue.

### What failed

- **Keeping room for large packets while small ones fit.** A flood of large ones then shut out every handshake. They now get room only while small ones overflow.
  The figures above were taken before that change. Since then pings at five times the capacity fell from 19,602 to 11,712 a second, and moves stayed at 1,440.
  Other changes came between those runs, so the fall is not traced.
- **Turns of 4 or 8 s** for a sender gave 1,447 and 1,439 moves, against 1,474 with 2 s. Averaging over 500 ms gave 1,354.
- **Letting a share grow by half at most,** in place of fourfold, cost an eighth of the handshakes.
- **Keeping the other cores awake,** to spare the node the cost of waking them over loopback, changed nothing.

### What is left

- At four times its capacity in moves, a real thread does 65% of its peak, where the model does 86 to 89%. The gap is not traced.
- Each phone of that load moves every 2 s, so up to 8 s of the peak's work is still owed when it ends. A balancer cannot tell those moves from a bystander's,
  so it cannot be normal in 3 s. Pings that have piled up are such a debt too. A mark on repeated packets would let fresh ones go first.
- A phone that has not heard of the load sends six to nine packets of each photo. At ten times the capacity in photos, those alone fill the thread.
- The short queue has a price. With 400 workers, a full thread forwards 128,000 packets of 100 bytes a second where release 0.1 forwards 164,000, and 109,000 against 152,000
  of 1,200 bytes. With turns of 40 ms and a target of 1 s it gave 165,000 to 185,000, and 132,000 to 137,000. Longer turns alone gained little. A target that grows with
  the number of workers might keep both, and was not tried.
