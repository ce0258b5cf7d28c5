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
