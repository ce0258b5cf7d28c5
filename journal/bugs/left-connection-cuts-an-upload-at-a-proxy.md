# An accepted upload loses its end at HAProxy

**Found by** the independent test of the fix for *requests*.

It loses data, takes plain use, and works at a895c637. A service behind HAProxy answers at once and reads on. The app sends its next request, or uses HTTP/3.
The service then lacked the last 8 to 28 kB of some uploads, in six of six runs, and the app saw no error. Straight to HAProxy, all arrived.

**Cause.** To [hold no port](http3-posts-use-up-the-backends-ports.md), the gateway had the kernel reset each connection that it left, once all was acknowledged. A server can still read what came before a reset, but HAProxy drops what it holds.

**Fix.** No connection is reset for its port. The gateway half-closes it, and notes its port once the service has closed too. When an eighth of the machine's ports wait like that, a new connection binds the oldest by number.
Linux gives a bound socket a waiting pair of addresses whatever `tcp_tw_reuse` says, if the old connection had timestamps. If there is no port at all, a dial waits for one.

**What failed.** The first fix closed in good order only while a quarter of the ports were spare. Past 117 bodies a second, or 58 small ones, the reset and the loss returned.
To reuse every port at once was not tried, since routers that track connections may still hold the old one. To reuse them only when none is left would bind them all, and the kernel gives a bound port to nobody else.

**Cost.** A left connection keeps a descriptor of its client's until the service closes, for up to 5 s, or a minute more when ports are short. Towards a service without TCP timestamps, requests wait and then fail past about 470 bodies a second. That figure is arithmetic.

**Tests.** The case of this name, `left-connection-cuts-an-http3-upload-at-a-proxy`, `busy-gateway-cuts-an-upload-at-a-proxy` and `large-posts-use-up-the-backends-ports`.

**An independent reading.** With 400 ports, 16,000 posts by 16 clients all succeeded, to Node and to gunicorn. But no port is won back without timestamps, or from a service that takes over 5 s to close.
Posts then failed once a minute's worth had used every port, where c9478e82 served them all.

**Late closes, fixed.** Only an eighth of the ports a minute are now given up after 5 s. For the others, the gateway waits a minute more for the service's close. To wait that long for every one was tried, but an idle gateway then kept descriptors for a minute, and a test of its endings failed.
So that such waits cannot take the descriptors that streams need, they get at most half of those that streams leave.
`late-closes-use-up-the-ports` and `many_clients_spare_places_leave_half_for_streams` test that. To close at once and ask the kernel for the port's state by `sock_diag` would need no descriptor, but a sandbox may lack that, and would then reuse no port.

**Open, without timestamps.** The end that closes first holds its pair of addresses for 60 s, and Linux gives it out sooner only if the old connection had timestamps. With 28,232 ports, that is 470 connections a second to one address. Each way round it has a worse bug:

| Way | What it brings back |
|---|---|
| Keep the connection for another request, as 0.3.0 did | [An unread body becomes part of that request](../no-request-follows-a-body.md) |
| Have the service close first, by `Connection: close` | Node drops an upload that it has answered |
| Reset the connection, at once or after a wait | HAProxy drops the end of an accepted upload, and the gateway cannot see what it still holds |

Those are silent, and this failure is loud, so the fix stays. A socket filter could hide the service's FIN from the kernel, so that a reset could follow it and hold no port. That was not built, because its only sign would be a count of drops, which a repeated segment raises too.
The remedy is timestamps on the service's machine. `posts-without-timestamps-use-up-the-ports` is an expected failure.

**Open, with few descriptors.** A port is safe to reuse only once the service has closed, and the gateway learns that from an open socket. A client with none to spare loses the port for a minute.
The remedy is a higher limit of open files. With 400 files, 200 ports and a close after 3 s, 400 posts took 75 s in place of 21, and one failed in one run of four. That is too unsteady for a case.

**An independent reading of the late closes.** With 400 ports and a close after 12 s, 900 posts all succeeded. So did 1,200 by eight drivers, with 1,024 files and a close after 20 s, and each driver could then open ten more streams.
The tests of `places` and `ports` fail when their limits are taken out. The first had passed even if a spare place was never given back, and no longer does.
The argument without timestamps compares three ways, and does not prove that there is no other. Its figure is for one address of a service, so more addresses raise it.
With `tcp_max_tw_buckets` at 100, 2,000 posts passed on 200 ports. That is not advised, since a kernel that has forgotten a half-closed connection answers a proxy's next segment with a reset. That was not tried.
