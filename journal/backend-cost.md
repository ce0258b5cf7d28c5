# What a backend's packets cost

## The problem

The goals were a third of the best peer's memory and half its CPU. The first working server, beside the peers on a busy machine:

| | Homing | quinn | s2n-quic | quiche |
|---|---|---|---|---|
| Bytes per idle session | 6,163 | 29,265 | 18,744 | 27,842 |
| Echo at 10,000/s, µs | 47 to 56 | 56 | 56 | 55 |
| Echo, saturated, µs | 25 to 27 | 38 | 35 | 34 |

We had expected system calls to be the cost, and had batched them from the start. The profile said otherwise. Looking a session up, which is three
dependent loads, took 10% of a saturated worker. The four key objects took about 20%, nearly all of it in their first instructions. With 20,000 sessions
nothing of a session is in any cache, and on these virtual machines a miss costs over half a microsecond. At 10,000 a second, the other half of the cost
was going to sleep and waking up.

Unless it says otherwise, each figure below is one run on a shared machine, where the same binary differed by up to 40% between runs. The profiles'
shares were steadier than the times, and decided most steps.

## What was tried

| Attempt | Result | Kept |
|---|---|---|
| One lock for a whole worker, and no allocation for a session's handles | Designed in. The lock does not show in a profile | Yes |
| Handlers run between receiving and sending | Designed in. An echo's reply carries the acknowledgement | Yes |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | Saturated: 25.2 to 21.7 µs, then 24.0 to 26.3, then 16.1 to 15.7 | No: within the noise |
| Keys stored unexpanded, with 61 expanded ones for each thread | 6,167 to 3,816 bytes a session. CPU unchanged by itself, but keys could then be prefetched: aws-lc's expanded keys hide behind a second pointer | Yes |
| `aes-gcm` for small packets, to avoid aws-lc's allocation | Key setup and sealing 220 bytes: 599 ns, against aws-lc's 413 (189 if expanded) | No |
| aws-lc for header protection | 16 ns against 94, but only for an expanded key. At most 5% of an upload, and a second cache | No |
| Prefetching a batch's sessions in stages: directory, session, its parts, its task | The lookup and the keys left the top of the profile, and the kernel's share rose from 31% to 44%. Saturated: 23.8 to 21.5 µs side by side on the busy machine; 13.9 against quiche's 23.2 on an idle one | Yes |
| A nap of 0.9 ms after each batch, once 12 sessions were active | Echo at 10,000/s: 47 to 38 µs | Replaced: it would hold a dozen busy sessions to one round trip a millisecond |
| Waking at a beat of 1 ms, once about 64 sessions are active | 43.5 to 24.0 µs, and the median delay 0.16 to 0.80 ms (idle machine, three rounds) | Yes |
| A pool of stream buffers for each thread | `malloc` and `free` stayed near 8% of an echo: the list of sent packets and aws-lc still allocate. One session's upload: about 440 to 560 MB/s, by sparing the sender its page faults | Yes |
| Serving a GRO batch 64 datagrams at a time | Keeps receive buffers under 128 kB, so that the pool can hold them | Yes |
| Compacting a receive buffer only when its room is needed | The kernel's share of a GSO upload fell from 47% to 31%. A reader that took 16 kB at a time had it shrunk and regrown | Yes |
| Reading 4 GRO runs at a time instead of 64, and turns of at most 40 kB | GSO uploads, old and new side by side: 2,308 to 2,123, 2,193 to 1,483 and 2,054 to 2,007 µs per MB. Decryption had been waiting for bytes that had left the cache | Yes |

## The trade in the beat

It is the largest single gain, and it is bought with delay: up to 1 ms for each datagram, against round trips of 15 ms and more and a bound of 200 ms.
It also makes the batches that prefetching needs. `ServerBuilder::gather` turns it off, and the benchmark keeps that as `homing-eager`. A peer given the
same beat would gain too; none offers it.

## Wrong guesses

- The first comparison showed quiche's handshake at 855 µs and s2n-quic's at 339. `rcgen` makes P-384 keys by default. With P-256 they took 269 and 225.
- We expected the buffer pool to fix uploads. The page faults came from our own shrinking, which the pool never saw.
- We expected the tunnel to make a fleet's backend dearer than a lone server. It is cheaper for small packets: all come from a few balancers, so GSO and
  GRO join the packets of different sessions.
- s2n-quic resumed none of the load's sessions, though given a ticket key. We did not find out why, and left that cell empty.

## Uploads, before and after the last two attempts

On idle machines, ms per MB with GSO, three rounds each: before, 1.97 against quiche's 1.71 and s2n-quic's 3.76; after, 1.60 against quiche's 1.30. So the page
faults left the profile, but the ratio to quiche did not improve (1.16, then 1.23, within the ranges). One session's upload went from 1.28 to 1.78 times quinn's.

## The second round: datagrams, ciphers and the floor

At 03ee914 a saturated echo cost 0.60 of quiche's, a move 0.57, and an upload 0.91, or 1.23 with GSO. Ratios below are to quiche in the same run, on an
idle Zen 3 guest, unless a share of a profile is given.

| Attempt | Result | Kept |
|---|---|---|
| Dropping a copy whose original has arrived; a stock client's full-size check only when bulk data needs it; a quick path's copy waiting for the acknowledgement | A rebinding on loopback went from 6 datagrams to 3, and a move to 4. On a 60 ms path they take 5 and 6 | Yes: see [the repeat policy](repeat-policy.md) |
| A turn as a view of the receive batch, and one decoding for each run of an ID | The turn's 5.6 kB list and its re-parsing left the profile (3 to 4%) | Yes |
| Caching header keys | 82 ns a packet to 9. The `aes` crate spreads its round keys over AVX-512 registers on every call | Yes |
| `ring` (04b36d1) against `aws-lc-rs` (e8da2d8), five runs each | Upload 0.89 (0.65-1.00) against 1.17 (0.89-1.22); with GSO 0.78 (0.62-0.96) against 1.08 (0.84-1.34); saturated echo 0.50 (0.45-0.66) against 0.69 (0.53-0.88) | `ring`, at the price of a second library |
| `graviola` | Key setup and sealing 220 bytes: 572 ns, against 309 for `ring` and 271 for `aws-lc-rs`, on Zen 4 | No |
| Caching a key only from its second use | The copy into the cache, 1.5% of an echo, left the profile. With `ring`, four runs: saturated echo 0.46 (0.42-0.55) | Yes |
| Reusing the logs of sent packets | `malloc` left an echo's profile | Yes |
| Prefetching one session for each datagram served, instead of a batch at once | The stalls stayed near 10%: they are on the prefetch instructions, so probably page walks. Huge pages in the guest did not move them | Yes, since timers now use it too |
| Acknowledging bulk data every 24 packets or three times a round trip, instead of 10 and four | `mid-upload.toml` on the virtual clock: 26% fewer datagrams from backends, and the median photo 3.8% slower | Yes |

We had guessed from a Zen 4 machine, where the two libraries are level, that `ring` was not worth having. aws-lc has VAES code only for AVX-512.

We had also said that the kernel and the cipher leave no room for half of quiche's upload, without measuring it. `--only floor` now does: a loop that only
receives, decrypts and checksums took 1.2 ms a megabyte, and 0.55 with GSO, where quiche took 2.6 and 1.7.

## The third round: runs

At b95e9d1 an upload cost 0.8 of quiche's. Callgrind counted 3,700 instructions a packet beside the cipher, the copies and the checksum, spread over
fifty functions of which none had 5% of the time. Nearly all of that is needed only once for packets that come together.

On the shared machine, times were useless: one binary took 1.2 to 1.9 ms a megabyte. The idle Zen 3 guest drifts too, and quiche took 1.4 to 1.8 within three
minutes. So settings were compared by *the cost*: all of a profile's samples over those in the cipher's main loop, whose work is fixed. Each cost below is
the median of six runs with 10,000 sessions, and their standard deviation is 2 to 7%.

| Attempt | Result | Kept |
|---|---|---|
| Sorting a turn by session, looking each up once, and acting once on packets that only continue a stream. Reading on before acknowledging, while a flush has served under 48 runs | 3,700 instructions to 2,300. Side by side, in ms per MB: 2.40 to 2.08, and with GSO 1.56 to 1.23; in a fleet 1.95 to 1.68, and 1.69 to 1.36. Without GSO, 33 acknowledgements a megabyte to 28 | Yes |
| Turns of 88 kB instead of 40, so that 64 full datagrams make one | Without GSO the cost fell from 12.0 to 11.1, and the acknowledgements to 23. With GSO 7.0 both ways; in a fleet 2 to 3% less | Yes |
| Turns of 24 kB; reading 2 GRO runs at a time; ending a streak after 8 packets, to copy from the first cache | 12.3, 11.9 and 12.7 against 12.0. With GSO 7.3, 7.2 and 7.0 against 7.0 | No |
| Fat LTO and one codegen unit | With GSO 7.0 to 6.55, and in a fleet 7.6 to 7.0. Without, 2 to 4% less. The binary went from 17.2 to 12.5 MB, and its build from 2 minutes to 4 on a busy machine | Yes |
| Sorting a worker's tunnelled acknowledgements by length, so that GSO joins more of them | Messages for each send: 2.9 to 2.2. The cost: 8.35 against 8.49, and with GSO 7.62 both ways | No: committed, then removed |
| Checking a run's tunnel MACs from one shared SipHash state | The MAC had 4.8% of a fleet's upload, and this leaves out 12 of its 24 rounds. Not timed by itself | Yes |
| Taking the header protection off a whole run first, so that no decryption waits for its mask | Not timed by itself | Yes |

We had planned to remember each session's last packet and predict the next, as TCP does. That would help lone packets too, but every other call on a
session would have to forget the prediction. A run is one call, so nothing can come between its packets. A test gives a session the same packets singly
and in runs, among losses, copies, key updates and breaches, and demands the same result.

Over quiche, an upload went from 0.80 to 0.67, and with GSO from 0.84 to 0.72; in a fleet from 0.70 to 0.52, and from 0.95 to 0.75. The ranges are wide:
see [the results](figures-of-0.1/performance.md). On a 60 ms path nothing changed beyond them, probably because paced packets make short runs. With 256 sessions,
whose windows are already wide, the ratios are 0.66 (0.62-0.77) and 0.73 (0.63-0.75).

The floor had been timed with aws-lc, which is slow on Zen 3. With `ring` it is 0.41 ms with GSO, not 0.55, and so no longer explains the miss.

Real interfaces, in a fleet of one balancer and one backend, with 16 of Homing's clients sending 100 to 400 kB, on the shared Zen 5 machine. The
figures are ms of the backend's CPU per MB, the median (range) of five runs, at b95e9d1 and then at 4a1a65e with fat LTO.

| | Before | After | What else the profile shows |
|---|---|---|---|
| `--forward`, to a TCP sink | 1.29 (1.15-1.58) | 1.01 (0.98-1.37) | Writing to TCP |
| The courier, storing in memory | 2.55 (2.08-3.14) | 2.35 (1.92-3.07), which is within the noise | A fifth is switching to and from the threads that write, once for each 128 kB |

Larger pieces would spare the courier most of those switches, and let each upload hold that much more memory. We left them.

### What was not built

- **io_uring.** Without GSO, about a sixth of the time is `recvmmsg` copying each message's header and address, which multishot receive avoids. But
  Docker's default seccomp profile refuses io_uring, so it would be a second path.
- **Not reading ECN.** Its control message is about 3% of a lone server's upload. quiche's loop does without, but RFC 9000 §13.4.1 asks for it. A fleet's
  worker gets the bits in the tunnel's header.
- **No copies.** The copy into the stream and the one out of it are 4% each with GSO. `ring` decrypts only within one slice, so the first would go only
  if streams held on to receive buffers. The second goes with `read_with`, which the benchmark's shared handler does not use. The peers would gain as much.
- **Larger datagrams.** Homing's client already reaches 1,400 bytes, and the tunnel's header takes 50 of the 72 that a 1,500-byte link has left.
- **Another cipher library.** On Zen 3 quiche runs the same main loop as `ring`. On Zen 5 it runs an AVX-512 one, which `ring` lacks.

## The fourth round: is half of quiche's upload there to be had?

Uploads were timed in turns, as echoes already were. That narrowed the ratio's range from about ±0.15 to ±0.04. The floor had sent nothing, though a
photo's slow start needs an acknowledgement for each flight, so it now sends one for every 38 datagrams.

On a shared Zen 5 guest, one datagram at a time, Homing took 0.81 of quiche's 1.46 ms a megabyte, and the floor 0.74 ms: the goal itself. `recvmmsg` had 56% of
Homing's time and `sendmmsg` 6%. Its batches were full, at about 60 datagrams a call. Most of that time is cache misses on buffers that another core filled,
and 4% is interrupts that ask that core to free them.

Each change below was timed in turns against the unchanged server. Where there is a range, it is of three rounds. The others are of one, good to about a tenth.

| Change | One at a time | With GSO | Kept |
|---|---|---|---|
| None | 0.98 (0.97-1.04) | 0.99 (0.94-1.05) | |
| Not reading ECN | 0.90 (0.86-1.00) | 1.02 (0.90-1.04) | No: RFC 9000 §13.4.1 asks for it, and a fleet's worker already does without |
| aws-lc's AVX-512 cipher, at 160 ns a packet against `ring`'s 208 | 0.93 (0.87-1.03) | 0.89 (0.87-1.08) | No: within the ranges, and on Zen 3 it is a third slower, so it would need a choice by processor |
| No beat; a beat of 3 ms | 1.20; 1.03 | 0.94; 1.00 | No |
| Reading 16 datagrams a call; 256 | 1.00; 1.11 | 1.06; 1.00 | No |

The first two together would give about 0.7 of quiche. We had guessed that ECN cost 3%, from its own functions in the profile. It seems to cost more, perhaps by
touching one more of the buffer's cache lines. We had also guessed that decrypting straight into the stream would pay, which aws-lc can do. In a loop, the copy
after `ring` cost 1 ns while the bytes were in the first cache.

Under Pelican's real traffic the profile is flat: waking 15%, sending 19%, receiving 8%, and no function of ours over 3%.

## The ratios at four commits

A lone server over the best peer, as the median (range) of three runs on idle Zen 3 guests. 03ee914 and 590f6e6 ran in turn on one guest, and 03ee914 had only quiche beside it.

| | 03ee914 | f9ffcc3, another guest | 590f6e6 |
|---|---|---|---|
| Echo at 10,000/s | 0.44 (0.42-0.48) | 0.35 (0.29-0.38) | 0.38 (0.36-0.39) |
| Echo, saturated | 0.55 (0.48-0.72) | 0.40 (0.28-0.41) | 0.58 (0.51-0.68) |
| ... Homing's and quiche's, µs | 14.0, 25.4 | 10.6, 31.0 | 11.5, 19.8 |
| Move and echo | 0.66 (0.56-0.66) | 0.45 (0.43-0.46) | 0.50 (0.45-0.51) |
| Upload | 1.09 (0.99-1.12) | 0.67 (0.57-0.85) | 0.85 (0.73-0.91) |
| ... with GSO | 0.93 (0.90-1.54) | 0.72 (0.53-0.76) | 0.89 (0.69-0.98) |
| 8 workers over 1; 8 processes | | 6.1 (4.4-7.0); 6.2 | 6.6 (6.1-7.6); 6.8 |

We had taken f9ffcc3's saturated echo for a goal met with room to spare. That guest's host was busy, and it slowed quiche far more than Homing. On a Zen 4 guest, at 5a20282,
eight workers gave 8.0 (6.6-8.9) times one.

157798c then ran in turn with 590f6e6 on a third guest, without quinn, the turns, the floor or the 60 ms path. 590f6e6 had only quiche beside it.
No change between them was aimed at these rows, so we claim no gain, and the manual keeps the fuller series.

| | 590f6e6 | 157798c | 157798c in a fleet |
|---|---|---|---|
| Echo at 10,000/s | 0.39 (0.36-0.45) | 0.38 (0.32-0.40) | 0.28 (0.27-0.30) |
| Echo, saturated | 0.53 (0.49-0.64) | 0.39 (0.37-0.58) | 0.33 (0.30-0.34) |
| Move and echo | 0.48 (0.46-0.52) | 0.44 (0.43-0.46) | 0.42 (0.41-0.46) |
| Upload | 0.85 (0.85-0.94) | 0.66 (0.57-0.78) | 0.49 (0.46-0.57) |
| ... with GSO | 0.78 (0.72-0.84) | 0.64 (0.63-0.75) | 0.81 (0.74-0.90) |
| Full handshake | 0.74 (0.62-0.83) | 0.69 (0.69-0.79) | 0.70 (0.67-0.71) |

At 157798c memory was 0.23, the cost grew by 15% (10-22) from 5,000 sessions to 50,000, and eight workers did 6.3 (5.5-6.9) times one's work, against 6.6 for eight processes.

## Scaling

With quinn's clients and a real balancer, eight workers did 3.7 times one's work, and were 75% busy: the load filled the machine. Homing's own clients,
tunnelling straight to the workers, keep all eight busy. With 5,000 sessions for each worker they gave 4.2 times (4.1-5.2) on Zen 3, and eight separate
processes gave 4.7 (4.3-4.9), so the limit was the machine. One worker's 5,000 sessions probably fit in its last cache, and 40,000 do not. The benchmark now
spreads the same 20,000 sessions over one worker or eight, as its other rows have.
