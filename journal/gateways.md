# The gateways

## One task for each HTTP/3 request

Small requests had become a third slower than in release 0.2. The profile was flat, with 18% in the allocator and copies. Each fix since then had added a shim, to learn from hyper's client or `h3`'s streams something that they do not say:
whether the service had read the body, had half-closed, or had made a buffer grow. A request crossed three tasks, and its head was unpacked twice.

Now `h3` and `httparse` only read and write heads. The request's own task reads its frames, and writes to the service through forwarding's socket code, which already knew how to count memory and to see a service off.
The two changes were made together, so their gains are not known apart. The first section below is the design that this replaced.

| Backend's µs for a small request | Release 0.2 | Before | After |
|---|--:|--:|--:|
| 1,000 sessions, one run on a busy machine | 92 | 154 | 65 |
| 5,000 sessions, three runs on a quiet one | 70 to 79 | not run | 55 to 60 |

The first version kept a response's reserve of memory while its real buffers were counted too. Twice as many requests now fitted, and a burst of them had sessions closed. The reserve now ends with the body's first byte.

Downloads are the worst gap that is left: 1.3 times Caddy's rate, and 6 to 15% below release 0.2's. Their profile is mostly copies, the kernel and the transport's packets.

## `h3` behind a frame gate

A cut-off upload must never look complete, and no peer may grow a buffer. Reading `h3` 0.0.8's source showed that it
promises neither:

- It buffers a frame other than DATA up to whatever length the peer announces.
- It reads one more chunk from the transport on each call, so small DATA frames pile up.
- An empty DATA frame reads as the end of the body, and so can a stream that ends inside a DATA frame.
- It never compares a body with its `content-length`, and cannot say that a client has cancelled.

| Option | Verdict |
|---|---|
| Write HTTP/3 and QPACK ourselves | No: much code that is not particular to Homing |
| Carry a patched `h3` | No: a fork to keep up |
| **Hand `h3` one frame header or piece of payload at a time** | Chosen: about 100 lines that know only type and length |

The gateway also holds back the last bytes of a declared length until the stream has ended well.

## Resetting by default

A killed process's sockets end with a FIN, which to a TCP service looks like a whole upload. So each forwarded socket has
`SO_LINGER` 0 from the start, and loses it only when both directions have ended well. No error path has to remember it.

## Noticing a network change

`if-watch` reports addresses coming and going. But on Linux an interface that goes down keeps its IPv4 address, and a
default route can move with no address changing. Asking the kernel for the source address of the server's route sees all
of these, with no dependency. It costs four system calls every 50 ms, and up to 50 ms of a handover. `if-watch` was not
built in.

## The worst gap

The first timing put small HTTP/3 requests on 5,000 sessions furthest from the service: 6,162 a second, against 27,118
through TCP forwarding and 73,326 directly. The profile was flat, as cold memory makes it. The largest part that did no
useful work was the session's task, at 10%. It woke a second time for each request, to join it, and each wake polled all of
`h3`'s streams.

Requests a second on one thread, in three interleaved rounds on a busy machine:

| Build | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Requests joined through a `JoinSet` | 6,355 | 7,631 | 5,826 |
| **Requests detached, and counted only while draining** | 7,280 | 11,336 | 9,167 |
| The same, with mimalloc | 9,868 | 13,302 | 11,726 |

The gain was more than the profile's share suggested, and the noise may account for that.

mimalloc was not adopted for the gateway's sake. It did nothing for small requests through TCP forwarding, and raised peak
memory at 5,000 sessions by 7 to 17 MB, or 30 MB with uploads. Bytes per session is one of the project's two costs.

This row is still the furthest from the service among small requests.

## Stalled readers

With the transport's default windows (1 MiB a stream, 4 MiB a session), six connections that nobody read stopped a
seventh on the same session for good. A test through `homing connect` showed it.

| Option | Cost |
|---|---|
| A session window of 100 MiB | 50 stalled connections would hold 50 MiB, past the 40 MB that the `stalled` test allows |
| Small windows that grow from a shared pool | Credit cannot be taken back, so a few idle connections would keep the pool and leave the rest slow |
| **256 KiB a stream, and a session window that is their sum** | One connection sends at most 2.6 MB/s on a 100 ms path, and a session may hold 29 MiB |

Only the last was built. One download through `homing connect` on loopback went from about 570 to 470 MB/s. It is the gateways' setting and not the transport's default, because a courier session's
streams all have one reader, and its 4 MiB bound is worth more.

## The peer

nginx was the first choice. Neither Debian 12's build nor conda-forge's has HTTP/3, so the benchmark uses Caddy.

## A long path

Nobody had timed a gateway with a round trip. At 150 ms, with Chromium's windows in the client, cf46680e moved a large file down at 0.18 of Caddy's rate, and up at 0.13. There were two causes.

- **Down:** the streams share the bytes that may be unacknowledged, and each had an equal part. HTTP/3's idle control streams took theirs, which left a download 800 kB a round trip. A stream may now use what the others do not hold, and the whole is 8 MiB where it was 4.
- **Up:** each stream had 256 KiB, for the reasons under "Stalled readers".

| For uploads | Verdict |
|---|---|
| The transport's own lending, which widens a window when half of it has *arrived* | No. Every stalled connection would get 3 MiB, on any path. |
| A first window of 2 MiB | No. It would save a photo one round trip, and let a session hold 232 MiB. |
| **Lend eight times as much when the service has *taken* half a window within a round trip** | Built. Each stream keeps its 256 KiB, so those that find the pool empty are as they were. |

A stalled service's kernel takes a few hundred kB, which can earn one loan. So a process lends 64 MiB in all, and a path under 20 ms gets nothing. With 51 connections of one session stalled both ways, a backend grew by 38 MB at a round trip of 60 ms, and by 26 at 1 ms. An idle connection keeps its loan until it ends, so eight such can empty the pool.
That limit first ignored the budget. With `backend.memory_mib = 32`, 34 far uploads that borrowed and then stalled held 33 MiB, against cf46680e's 10, and a new client's stream was refused. Loans are now also held to an eighth of the budget.

These are MB/s in three runs on a quiet machine, with fat LTO. Each gateway has one thread, and Homing's also passes a balancer. The delay is added in the client, and the path has no limit and no loss.

| Round trip; sessions | Job | cf46680e | Now | Caddy 2.11 | Over Caddy, in each run |
|---|---|---|---|---|---|
| 150 ms; 1 | Download of 0.2 to 2 MB | 3.0, 3.0, 3.0 | 4.4, 4.4, 4.3 | 4.6, 4.6, 4.6 | 0.96, 0.96, 0.93 |
| | Upload | 1.2, 1.2, 1.2 | 2.4, 2.4, 2.4 | 2.5, 2.5, 2.5 | 0.96 |
| | Download of 10 to 20 MB | 4.9, 4.9, 4.9 | 24.8, 24.7, 24.1 | 27.2, 27.4, 27.6 | 0.91, 0.90, 0.87 |
| | Upload | 1.5, 1.5, 1.4 | 14.2, 14.0, 14.0 | 11.8, 12.0, 12.0 | 1.2 |
| 150 ms; 128 | Download | | 285, 293, 292 | 147, 138, 152 | 1.9, 2.1, 1.9 |
| | Upload | | 185, 184, 186 | 127, 161, 142 | 1.5, 1.1, 1.3 |
| 150 ms; 2,000 | Small requests a second | | 10,561, 10,449, 10,547 | 2,542, 2,005, 2,435 | 4.2, 5.2, 4.3 |
| None; 1 | Small requests a second | 1,968, 2,400, 1,848 | 1,961, 2,390, 1,838 | 1,520, 1,600, 1,169 | 1.3, 1.5, 1.6 |
| | Download | 260, 298, 231 | 271, 309, 217 | 258, 278, 198 | 1.05, 1.1, 1.1 |
| | Upload | 173, 188, 147 | 185, 205, 166 | 182, 205, 154 | 1.0, 1.0, 1.1 |
| None; 1,000 | Small requests a second | 16,935, 23,397, 13,708 | 17,709, 22,688, 12,477 | 3,349, 3,691, 2,675 | 5.3, 6.1, 4.7 |
| | Download | 224, 234, 197 | 236, 264, 186 | 157, 200, 143 | 1.5, 1.3, 1.3 |
| | Upload | 274, 280, 213 | 396, 399, 221 | 205, 199, 198 | 1.9, 2.0, 1.1 |
| | Upload to a named service by HTTP/2 | 253, 238, 250 | 328, 359, 359 | | |

**Twice Caddy's rate is met only for small requests from many sessions.** One session on a long path waits for round trips: both take about 1.4 for a download of 1 MB, where 1 is the least. With no delay, one session's upload fills the client's core, and half of ours.
Uploads by HTTP/2 and HTTP/3 have won back the third that they had lost, in five runs of six. The loans cannot be the reason, since that path is too short for them. The gateways have stopped searching bodies since cf46680e.

**A download's CPU** is 3 ms a megabyte: the kernel 36%, the transport 19%, two copies 16%, the cipher 12% and the tunnel 6%. Sending a run of full packets on one plan might save a third of the transport's part, and was not built.
Loading the next packet's bytes while one is sealed took the copies from 12.6% of a profile to 10.5%, and made no difference that three pairs could show, so it was left out.

**A burst of downloads can crawl.** When 128 began at once, 1 of 18 runs on the quiet machine carried 44 MB/s for its 2 s, where the others carried 160 to 264. On a busy machine it was 5 of 7, at 19 to 70 MB/s, with the worker under 30% busy.
The burst queues at the balancer, and the worker's [credit](credit.md) starts from the rate of the idle time before it. Uploads get room at once under such a limit, and downloads wait for its drift. That reading is from the code and `homing_load`, and was not mended.

## A narrow window that outlasted its queue

`paused-service-loses-whole-uploads` once stalled on a loaded machine, at a write of 400 kB. A busy worker widened no stream's window, and only arriving bytes widen one. So a named service's stream that filled its first 72 kB
during a moment's queue kept that for as long as its service paused. Pausing the balancer for 12 ms at a time showed it in 2 runs of 12, and in none of 48 after the change. Such streams now grow to their 256 KiB on a busy worker too, unless its memory is tight.
