# How far each cost is from its floor

This follows [waking in step](keeping-step.md) and [bundles](bundles.md). Most goals for CPU and memory were missed, and this says by how much, and what stands between.

## The slice

It ran in turn on a quiet 32-core guest, with thin LTO. No run broke a promise, and each offered its whole load. The host withheld 83 and 9 s in the first pair, and about 1 s or less in the other runs.

| | c18dcb62 | 669e0bb6 |
|---|---|---|
| Backends' cores | 4.83, 4.03, 4.13 | 4.10, 3.96, 3.89 |
| Balancers' cores | 3.06, 2.67, 2.74 | 2.15, 1.97, 2.00 |
| Excess at p99.9, ms | 150.4, 146.9, 147.2 | 150.7, 149.2, 149.0 |
| Photos' p99, ms | 1,769, 1,620, 1,602 | 1,386, 1,361, 1,357 |
| Failed handshakes | 25,589, 20,858, 20,818 | 250, 184, 172 |
| Backend bytes a session | 4,797, 4,713, 4,722 | 5,084, 5,086, 5,093 |
| The simulator's cores | 7.6, 6.4, 6.6 | 8.5, 8.0, 8.0 |

That is 0.86 of the cores, where the goal was 0.55, and 3.9 times the floor of 1.5. Nearly all of the gain is the balancers'. We had expected bundles and the longer beat to give backends 0.8, and they have 0.96.
We have not traced the rest, nor the 370 bytes that a session has gained. The simulator's profile is flat, and the phones' new rules for ways are spread through it.

A worker's time goes to receiving in QUIC (26%), making packets (17%), the courier (14%), system calls for datagrams (10%), parking (8%), timers (5%) and loading ahead (5%). That profile is from a starved machine.
One worker serves 50,000 phones on 0.35 of a core, which makes 1.75 for the slice, so over half of the backends' cost comes from there being fifty of them. Only a longer beat would cut it, and the excess has 1 ms to spare.
Backends alone take 0.58 of c18dcb62's total, so no balancer, with XDP or without, could bring the slice to 0.55 or 0.4.

**With photos stored,** only a tenth of the slice's steady load was run, in turn on a shared Xeon guest. It took 0.61, 0.69 and 0.62 cores, against c18dcb62's 0.85, 0.72 and 0.72. That is 0.85, where the goal was 0.4.
c18dcb62 had fat LTO and the other none, which favours it. The store's and the ledger's threads take a third of a backend's time.

## One worker beside its peers

These are medians of three rounds with 6,000 sessions, on a busy Xeon guest, without LTO and without quiche.

| | Alone | In a fleet | Best peer | Alone over it | Goal | Floor |
|---|--:|--:|--:|--:|--:|--:|
| Median echo delay, µs | 108 | 4,245 | 103 | 1.05 | 1.2 | |
| Move and echo, µs | 73 | 28 | 82 | 0.89 | 0.4 | 24, the kernel's share |
| Upload, ms per MB | 2.00 | 1.29 | 2.57 | 0.78 | 0.5 | 0.95, measured |
| The same with GSO | 1.40 | 1.27 | 1.60 | 0.87 | 0.5 | 0.38, measured |
| Full handshake, µs | 173 | 177 | 211 | 0.82 | 0.65 | 66, the curves' share |
| Bytes of an idle session | 4,654 | 4,588 | 18,715 | | 3,500 | |

**A move** meets its goal only where packets gather, and a lone server gave that up for its delay. It cannot have both.

**A handshake** spends 38% on X25519 and the signature, 11% on deriving keys, 14% on copies and allocation, and 9% in the kernel. Two thirds of it is one call into rustls, which quinn makes too.
Only two fifths of the derivation is hashing, so we tried RustCrypto's smaller contexts in place of `ring`'s ([the patch](sha2-in-the-handshake.patch)), and guessed at 5%.
All samples over those in the curves were 2.51, 2.61 and 2.69, against 2.64, 2.62 and 2.65, so it was dropped.

**An idle session's** bytes were counted by size in a worker with 20,000, and by field.

| Part | Bytes | What might go, by estimate |
|---|--:|---|
| The slot's two streams | 504 | 220 in the benchmark, which opens one. The courier opens two, so it would gain nothing. |
| The rest of the slot | 2,040 | 200, in some fifteen fields of 8 to 32 bytes |
| The application's two tasks | 928 | 130, with smaller handles |
| The gaps that their alignment leaves | 263 | 200, with an executor of our own |
| rustls's secrets and four boxed keys | 352 | 250, with a key schedule of our own |
| A stock client's IDs | 208 | 50 |
| The hub's entry | 152 | 50 |

All of that together would come to about 3,550, so none of it was built.
