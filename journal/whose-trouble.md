# Whose trouble is it?

**The problem.** In each of three runs of `bench/scale/store-and-dispatch.toml`, 13,000 to 14,400 sessions were ended for nothing, which broke P3.
Garage stored fewer photos than were offered. Each backend found it stalled every 10 to 30 s, and sent its phones to whichever had not yet.
The rule was that another backend was ready, and that says only that it has noticed nothing.

`crates/homing-store/e2e/slow.py` showed the same with 32 phones, four backends and MinIO behind a throttle. Each trouble lasts 40 s.

| Sessions replaced | Before | After |
|---|--:|--:|
| The store takes 400 kB a second | 79 | 0 |
| Each backend in turn loses it for 8 s | 103 | 0 |
| It comes back without one backend's connections | 10 | 0 |
| Seconds until a backend that alone is cut off has no phone | 11 | 22 |

The last row is the price, and photos wait on the phones meanwhile. With the changes further down and 96 phones, it was 16 to 21 s. Two earlier runs of the old code gave 70 and 73 in the first row, and 55 and 39 in the second.

## Options

| Option | Verdict |
|---|---|
| Wait longer, and change nothing else | A slow store stalls for any length of time, so this only thins the moves out. Not built |
| The old rule for NATS: most others have said for 5 s that they are well | Stalls come 10 to 30 s apart, so most others usually are. A backend with no photo to store is always well. Not built |
| Every backend writes all the time, to have evidence ready | An idle fleet would pay for a write every 2 s on each backend. Not built |
| **Others vouch for 10 s of prompt writes, and make trials only while some backend is impaired** | Chosen |

The two sides are far apart on purpose. One has had nothing work for 10 s, and the other has had at least three writes in four take under 4 s.
A store that is merely slow puts every backend between them. NATS uses the same rule, with a connection for its evidence.

Being impaired now only keeps new sessions away. That ends no session, so it can still follow the first sign of trouble.

## What went wrong on the way

- The rule first asked for *most* of the others. Three backends of five with a wrong folder then kept their phones for ever, and an existing test
  caught it. Half is enough, and still keeps the last few that work from getting the whole fleet's phones.
- A prompt write was first one under 2 s. The audit then found a backend that kept its phones through 25 s of silence, because the others took 1 to 5 s on a busy Garage.
- Counting only the others' successes is not enough after an outage. A request that the store lost holds a backend's check for 30 s, while the others
  vouch. A stalled backend now makes a second trial, and drops its check if that is 32 times quicker. A plain deadline would have shut out a store that is slow but works.
- The trial used to overwrite the backend's mark, which an interrupted put on Garage [can erase](one-photo-without-create-if-absent.md#a-photo-with-a-receipt-was-lost). It now has a key of its own.
- A counter in the note would show that a voucher is still alive, but each change of a note rebuilds a balancer's view. It was left out, since
  phones move only while a balancer hears a ready backend.

## What a slow store is given

With the sessions kept, a run on real machines sent 6.0 GB for 1.25 GB of photos. A backend kept up to 256 writes at the store, where they shared it until all timed out.
It also refused photos after 5 s of a stall, so their phones sent them again. In `slow.py`, 96 phones now meet a store that could take about 270 photos in 170 s.
The first 60 s go to writes that began together, before any was known to be slow.

| Code, one run each | Photos stored | Sessions replaced |
|---|--:|--:|
| Before | 0 | 367 |
| The rule above | 0 | 0 |
| And eight writes at a slow store, and 30 s of patience for a stall | 0 | 0 |
| And a few bytes before each second trial, with a pause that doubles | 68 | 0 |

The second trials by themselves had filled the store. The last change was not tried without the one before it. That left most of such a store unused, because
a stalled backend [started no photo](bugs/slow-store-takes-few-photos.md) until its check had passed.

With 96 phones, one run replaced 25 sessions of the backend whose connections were lost, probably because each new request took a dead one from the pool. Idle connections now last 3 s.
