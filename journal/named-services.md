# Named services

## The problem

An app's developer who tried Homing needed two logins and two sessions, one for the courier and one for the app's own APIs. That took a certificate service and a demultiplexer, and revocation missed the second session.

## Naming the driver in HTTP

| Option | Verdict |
|---|---|
| End each connection in hyper's server, and send its requests on with hyper's client | Not built. Every phone keeps idle connections, and hyper's client alone was charged 24 KiB for one. The HTTP/3 gateway had needed 800 lines of shims to make it end connections properly, and took over twice forwarding's time for a request. gRPC would get two sets of windows, pings and GOAWAYs. |
| Only the PROXY protocol | Few web frameworks read it, and a proxy that pools connections loses it. It is offered beside the header. |
| **Rewrite the heads on the way, on forwarding's relay** | Chosen. `httparse` reads HTTP/1, and `h2`'s codec reads and writes only the frames that carry headers. All else passes as it is. |

With 5,000 sessions, a small request takes the backend 36 µs by forwarding, 40 by `tcp://`, 43 by `http://` and 48 in HTTP/2. An idle HTTP/1 connection takes 0.6 kB more than a bare one, and an HTTP/2 one 15 kB.

A rewriter is safe only if the service finds requests exactly where it does. So every head and chunk size is written anew, and what two parsers could read differently is refused.
A WebSocket's bytes pass unread only after a 101. Clients upgrade on reused connections, so the responses are followed too, to know whose 101 it is. `Upgrade: h2c` is removed, since it would hide every later request.

A service may keep a connection without reading a `POST`'s body. Python's `http.server` does, and believed a name that was forged in one. Node, gunicorn, hypercorn and uvicorn did not. Behind HTTP/3, the next client even got the smuggled request's response.
`Connection: close` on every body would cost each `POST` a connection, and a service that closes without saying so fails a client's next request. So bodies are searched instead.
One with a header of identity is refused, and HTTP/3 does not reuse a connection after one that could hold a request line. [That was not enough](no-request-follows-a-body.md).

The crates that do only HPACK were passed over as less well kept. `h2` shows its codec only under a feature that may change, so its version is pinned.

## Sharing the courier's session

- **Windows.** Busy streams borrow from a pool of two full windows, and credit cannot be taken back. Two idle connections would have left photos 72 kB a round trip. A *lasting* stream's window is added to the session's instead.
- **Memory.** Unread bytes make memory short, which stops every photo. A lasting stream's count as stuck, and at three quarters of the budget a stalled one is reset. Giving such sessions a gateway's account was rejected, since their photos would no longer have waited for a slow store.
  That rule needs 3 s, and 60 drivers or one with 64 streams filled the memory sooner, and lost sessions. So the listener resets the largest lasting streams before it closes any session.
  A slow fill hovers at the mark, and each stream looks once a second, so the oldest outlived newer ones by up to 10 s. Memory now stays tight for 3 s after it last was.
- **Closed sockets.** An app that times out closes its socket, which leaves the unsent bytes queued. Behind a stuck service, 64 of those kept the phone from every other service for good. So the backend gives them up.
- **Turns.** Service streams take none. The first version marked them as uploads by mistake, which the benchmark found: 32 uploads ran at 52 to 490 MB/s, with stalls of 2 s. So a stream becomes an upload only when its heading shows that it is one.
  The cost is that a busy worker holds photos back and not these. They only get no wider windows.
- **Waiting for an answer.** A phone that waits for a receipt pings every second, to draw a dead backend's reset. It cannot tell whether a connection waits for an answer, and a feed that only writes would keep the radio on. So when it starts to write after reading, and hears no reply, it pings only three times, in 7 s.
