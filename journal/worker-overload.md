# A worker short of CPU

## The problem

At four times its capacity a worker did 7% of its peak in moves and 19% in pings, and was not normal 10 s after the load had ended. A profile was flat:
no function took 4%. The time went on work that was no use, which a count of packets in each quarter of a second showed.

- **The sieve was blind while it dropped stale packets,** so the queue rested just under 150 ms, and half of what the kernel let in was thrown away.
- **The worker guessed at its own state from heartbeats.** It swung between normal, busy and full, and each swing brought back the copies that double a move's packets.
  Photos and handshakes made it full too, which costs every bystander that loses a packet 500 ms.
- **Uploads that began before the worker noticed had their credit.** Over a hundred then ran at once where twenty fill it. Each was slow, so each packet met a cold session
  and drew an acknowledgement, and the worker did half as much.
- **Four handshakes in a row** held sessions up for 20 ms at a tenth of a core.

## How it was measured

The machine was shared, and the same binary did 149 and 724 moves a second in two runs of `bench/overload/run.py`. So the design was compared on a throwaway patch that
sleeps for each piece of work: 90 µs for a session's run, 110 µs for a datagram sent, 8 µs for one read and 1 µs for each 60 bytes served, and 3 ms for a handshake.
The processes, sockets and phones are real. Its peaks are about 450 moves, 3,500 pings, 41 photos and 160 handshakes a second. Repeats differ by about a tenth.
Figures here are from that model at about four times the peak, one run each. [Results](../docs/results.md#overload) has the unpatched ones.

## What each part gains

| Part | Load | Without | With |
|---|---|---|---|
| The worker is full while its sieve drops small packets | Moves | 588 a second, normal after 5 s | 963 to 1,034, after 2 to 4 s |
| A full fleet's phones gather their messages | Pings | 9,624, normal after 5 s | 10,464 to 12,209, after 1 s |
| An upload gets no credit for its first 128 KiB, so news of the load pauses it | Photos | 35, bystanders' p99 377 ms | 38 to 39, 229 to 234 ms |
| The limit on uploads starts from what the worker is serving | Photos | 15, 377 ms | The same |
| Uploads are held once the worker has not slept for 40 ms, not once its socket has not emptied for 160 | Photos | 38, 343 ms | The same, measured at 60 ms |

A worker does more moves and pings past its capacity than at it, because a full fleet's are cheaper: a move takes 8 packets in place of 17.

Handshakes run for a millisecond at a time, and only when the socket is empty. The lobby turns newcomers away at 100 ms, and the sieve narrows only while it turns away more
than it serves, so the lobby is never empty. These were built together: 147 to 154 a second, with bystanders at 162 to 232 ms.

## What failed, or gained nothing

- **Holding uploads back for any worker that had not slept for 40 ms.** A worker that waited for a processor was then busy again. It now needs a third of its packets to be large,
  and a wait on waking is not counted.
- **Trusting the queue while the sieve thinned uploads.** In one of four unpatched runs the work fell to 8 photos a second and stayed there. A later trace showed a worker
  that thinned uploads and was not busy, so it went on granting them. Thinning now counts as a queue of 40 ms.
- **A target of 8 ms for the worker's own queue in place of 12, a slower growth of the limit, and a lobby that narrows sooner.** All were within the noise.

## What is left

A move in a full fleet still draws two packets of data from the worker. The first probably goes to the old address, before the new one has answered.
The backlog of moves is eight seconds of the peak when a fourfold load ends, so recovery takes 3 s only if a full worker does nearly three times its peak.

The model flatters the design. Unpatched, a worker does 62 to 77% of its peak in photos: the limit starts too low at times and takes seconds to grow, and waiting uploads' openings
cost something too. The benchmark's peak of moves and pings is also that of a worker which is already full, so four times that is about ten times the model's peak.
