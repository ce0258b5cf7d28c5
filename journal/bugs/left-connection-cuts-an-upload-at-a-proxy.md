# An accepted upload loses its end at HAProxy

**Found by** the independent test of the fix for *requests*.

It loses data, takes plain use, and works at a895c637. A service behind HAProxy answers at once and reads on. The app sends its next request, or uses HTTP/3.
The service then lacked the last 8 to 28 kB of some uploads, in six of six runs, and the app saw no error. Straight to HAProxy, all arrived.

**Cause.** To [hold no port](http3-posts-use-up-the-backends-ports.md), the gateway had the kernel reset each connection that it left, once all was acknowledged. A server can still read what came before a reset, but HAProxy drops what it holds.

**Fix.** Such a connection is closed in good order while those of the last minute hold under a quarter of the machine's ports, or an eighth if it carried 16 KiB or less.
To close all in good order was rejected, since every request would fail from 470 bodies a second, also for services that read before they answer.

**Cost.** A backend holds up to a quarter of the ports towards a service, so four busy ones on one address can use them all.

**Open.** Past that share, which is 117 or 58 bodies a second with Linux's usual range, the reset and the loss return. The gateway cannot see whether a proxy has passed a body on.

**Tests.** The case of this name, the same by HTTP/3, and `large-posts-use-up-the-backends-ports`. `busy-gateway-cuts-an-upload-at-a-proxy` is an expected failure.
