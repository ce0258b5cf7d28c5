# A detached descriptor drops the rest of a whole answer when a write fails, and shows a clean end

**Found by** the independent test of the clients.

**Kind:** lost data. **It takes** plain use.

The promises: acknowledged bytes stay readable after a reset or close (docs/promises.md), and "The bytes that came before the failure go first" (docs/gateways.md).

Steps: a service sends 300,000 bytes and closes. The app has called `detachDescriptor()`, and writes a keep-alive each second for 5 s before it reads.

Expected: all 300,000 bytes, as in the control, whose socket is not detached. Got: 181,162 to 192,771 bytes, and then an end.
This is more than [the known limit](detached-descriptor-hides-a-failure.md): the input did not fail, and the phone had all of it.

Cause: `detach_descriptor` (homing-mobile/src/socket.rs) uses `copy_bidirectional_with_sizes`, which returns at either direction's first error. Whatever did not fit the Unix socket's buffer is then dropped.
That buffer is about 200 kB on Linux, and by default far smaller on Apple's systems, which were not tried. 994c598e mended this, and 4328fac1 undid that along with the TCP connection.

**Fixed.** The relay copies each direction apart. When the output fails it shuts only that half, and the input goes on to its end. The case of this name shows it.

a895c637 has it too.
