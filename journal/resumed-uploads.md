# Resumed uploads

**The problem.** A crash, the end of a drain or a restart of the app sent a photo again from its first byte. `scenarios/failures/slow-photos.toml` sent 1.62 times its photos' bytes, with a p99 of 170 s.

**The choice.** A backend saves a slow upload in pieces, and tells the phone how far they reach. The phone brings that word to the next backend, with the whole item's digest.
That backend joins the pieces to the rest, checks the digest, and stores the item as any other. No receipt rests on a piece, so the rules of receipts did not change.

The options below were weighed, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who remembers the offset | The phone. Resuming takes no round trip, and an ordinary photo no look-up or hash. | Asking the next backend, as tus does. A restarted app would ask about every queued photo. |
| A draft's name | A random number. Rivals never share one. | The digest, which every first try would have to send. |
| The row or the bytes first | The row, so that the quota and a revocation come before the write, and no crash leaves bytes that only a listing finds. | The bytes first, as for a receipt |
| The stored form | One object, written whole. A slow photo's bytes reach the store twice. | S3's multipart parts start at 5 MB. A photo kept as pieces has no key to serve. |
| What counts as slow | Time while bytes arrive, with each gap cut to 0.5 s | Time by the clock. Uploads that a busy fleet holds back would add writes just when it has none to spare. |

Four cases shaped the rules:

- **A receipt is lost.** Its draft has ended, so the stored item serves as one large piece.
- **A paused backend wakes.** Its pieces may overlap its successor's, and its write may land after the draft was cleared. So an ended draft is cleared again an hour later, and `verify` finds what is later still.
  The phone gives up the silent stream when it resumes, or both would share the link.
- **Its own pieces fill the quota.** A claim that is over the quota ends its draft, and is made once more.
- **The drain.** Raising `backend.drain` would keep every idle stock client too. So only sessions whose uploads advance stay, until `backend.drain_limit`.

**The result.** Each cell has the bytes sent over the photos' bytes, and the p99 in seconds. The scenario kills a backend at the end of its grace, so all of this gain comes from pieces.

| Photos, link and fault | c18dcb62 | With pieces | With no fault |
|---|---|---|---|
| `slow-photos.toml` | 1.62; 170 | 1.07; 90 | |
| The same on real processes | | 1.07; 93 | |
| 8 MB, 3 Mbit/s, a pause | 1.48; 40 | 1.06; 27 | 1.03; 24 |
| 3 MB, 2 Mbit/s, 3% loss, a crash | 1.43; 27 | 1.10; 17 | 1.03; 15 |
| 5 MB, 600 kbit/s, two short drains | 1.77; 126 | 1.09; 77 | 1.03; 72 |
| 1.2 MB, 500 kbit/s, a cut | 1.49; 36 | 1.08; 25 | 1.04; 22 |
| 1.5 MB, 350 kbit/s, 600 ms, a pause | 1.66; 79 | 1.09; 44 | 1.04; 40 |
| 2.5 MB, 250 kbit/s, a crash in 30 s without coverage | 1.34; 152 | 1.07; 122 | 1.03; 86 |
| 2.5 MB, 5 Mbit/s, a crash; too quick for pieces | 1.09; 8 | 1.09; 8 | 1.03; 5 |
| 800 kB, 96 kbit/s, 2% loss, a crash | 1.47; 119 | 1.116; 90 | 1.08; 88 |
| 250 kB, 64 kbit/s, a crash | 1.50; 57 | 1.23; 53 | 1.13; 43 |
| 400 kB, 48 kbit/s, a short drain | 1.53; 118 | 1.20; 123 | 1.14; 149 |

The last two miss the goal of 1.12. On such links phones keep dialling a bridge, and those dials fill the queue. In a fleet with no bridge they gave 1.124; 41 and 1.10; 89.
Only one constant was changed after a measurement: pieces were first at least 32 KiB, which gave 1.16 at 64 kbit/s, and are now at least 8 KiB.

On real processes, a photo of 1.4 MB at 1 Mbit/s cost 1.07 times its bytes, with Ethernet's headers, through a drain that outlasted its grace. That is the longer drain's gain by itself.
It cost 1.16 after a crash, a pause or a killed app, since each loses up to a second.

**The cost.** A photo of 2.5 MB at 250 kbit/s takes 20 more writes, 21 more commits and 40 deletions, and three more commits an hour later. One that takes under 5 s takes none, and starts again after a fault.
