# Web clients on TCP

## The problem

No browser could reach the HTTP/3 gateway without a flag, since a browser learns of HTTP/3 from an answer on TCP, and the fleet's TCP port spoke only the bridge's WebSocket.
A bridge even held such clients' handshakes for 4 s, so that a hinted browser's QUIC would win. iOS's background uploads, and any language without our library, had no way to act as a driver.

## Who ends TCP, and how a request goes on

| Option | Verdict |
|---|---|
| The bridge connects to the service itself | It would need the service's key, the probe, the tokens' keys and a lease, and so be a second judge. |
| The bridge keeps a few sessions, and names each client in a header | A backend would have to know which sessions may say that. Clients would share a session's 100 streams, its memory account and its connections to the service, which no two clients may. |
| The bridge passes TCP's bytes on a stream, and the backend runs hyper | The backend's restart would then end the client's connection, and an idle HTTP/1 connection cannot be told to leave. |
| One courier's client for each driver, as the study proposed | Dispatch would see a driver who reads no updates, and anonymous pages would need another way. |
| **One HTTP/3 session for each connection, in the client's name** | Chosen. The tunnel's header already carries a bridged client's address under the fleet's MAC, so the backend has no new rule. It costs a second handshake. |

A phone offers `http/1.1`, as many web clients do, so the two cannot be told apart before the first request. The packet thread reads that as before, and hands over whatever is not a phone's, with its TLS state and the text so far.
hyper reads and writes the bridge's own stream, so there is one TLS path, and an idle connection has no TLS buffers.

The sessions are bare `Connection`s. A `Dialer` would search ports and dial bridges, which means nothing inside a fleet. All that was needed of it is that a session which drains or falls silent takes no new request.

A bridge does not check a backend's certificate. It may have another issuer than the bridge's own, and a pinned one would fail during each renewal. A key that is derived from the fleet secret would do, but backends of cf46680e could not show it,
and a fallback would undo the check. The link to the service is in the clear on the same network, so the threat model states this.

## Limits

Counting the worst case for each request would allow about 4,000 of them in 2 GiB. So a thread adds up what its clients really hold, ten times a second, and closes those with the most bytes for the longest time.
A request that stands still is reset on its own, so a paused video does not cost a page its connection.

## When a backend fails

A kernel tells nginx at once that an idle connection's service has died. Nothing tells an idle session, so the next POST drew a reset and had to get 502, though it had never arrived.

| For a request that cannot be repeated, on a session that has been quiet for 250 ms | Its cost |
|---|---|
| A new session | About 0.5 ms of CPU, which is seven requests' worth |
| One ping first | 22 ms, since a lone packet's acknowledgement waits for a reply to ride on |
| **Two pings first** | 0.2 ms or less. Chosen. |

A GET on a hung backend waited 12 s for the fleet's verdict. It is now sent again once its session falls silent, which took that case from 14 s to 3 s. A DELETE still waits, since a backend that wakes could run it after later requests.

## Results

In 50 restarts of backends and then 12 of bridges, behind HAProxy, none of 10,506 POSTs failed or ran twice. The clients were curl by HTTP/1.1 and HTTP/2, and Python's, which repeats nothing. That is one run, on a busy machine.

[The figures](../docs/results.md#web-clients-on-tcp) miss the aim of twice the best peer. Small requests take half of Caddy's CPU and twice nginx's, and bulk takes two to four times theirs.
A byte is encrypted or decrypted three times where a proxy does it once, and crosses three sockets' pairs, two of them in datagrams of 1,400 bytes. Of a download's 5.4 ms for each MB, the balancer has 0.9, the backend 2.2 and the bridge 2.2.
So even a free bridge would leave it behind nginx. The profile is flat: copies are the largest part, at about 12%, and no other function has 4%.
Datagrams of 64 kB inside the fleet might cut much of that, but they need a transport with another largest size, and jumbo frames. It was not tried, since browsers leave TCP after their first page.

## Tokens and items

The gateway asks the courier through two small traits, so the core still builds without it. A token is verified by the code that verifies a hello, and is listed beside the driver's sessions under the same lock, so a revocation cannot pass it by.
A session remembers its last token, so a JWT's signature is checked once.

A request that is cut for its token gets a reset and no 401, since the service may have acted on it. An item gets the 401, since a repeat is safe.
An item goes through the session's own clerk, with the same heading, so its receipt and its event are the courier's.

## What went wrong on the way

- A draining bridge used to exit as soon as it was empty, even while its load balancer still sent it connections. A phone dials again, but a request would fail, so it now stays until it has stopped listening.
- curl 7.88 fails a request whose HTTP/2 stream is reset with `NO_ERROR` after a whole answer, as RFC 9113 allows. So it never saw a 413. The bridge now reads such a body for 5 s more.
- The same curl hung in 32 of 300 requests that were refused before it had sent their one byte. Its log showed the whole answer. A refusal now waits up to 1 s for the body's end, and then none of 300 hung.
- That curl fails 6 to 15% of uploads of 50,000 bytes by HTTP/2 on loopback, with its error 55, or with 92 after a whole 200. Behind nginx it failed 1 of 160. None of 1,120 failed at 5 bytes, 300 kB and 4 MB, nor of 200 by HTTP/1.1.
  TLS 1.2 fails alike, so the ticket is not the cause. We guessed at the bridge's SETTINGS, but it is [curl's own bug](the-last-open-bugs.md#what-sounded-worse-than-lateness).
- The first timings had the rig's loopback, which splits every batch, and showed 20 MB/s for all three.
- Chromium takes a private root for TCP and then refuses it for QUIC, without a word, unless the host is in `--origin-to-force-quic-on`. The test names the host with a port that is never dialled.
- The bridge listed P-384, which rustls ranks above X25519, so every client without ML-KEM was asked for a second hello. Backends had dropped that group for this reason, and so refused clients that have no other.
  rustls asks for a certificate just before it picks a group, and shows the hello then. Both now offer P-384 only to a hello that has nothing else.
