# A close that meets a move reads as a dead backend

Status: fixed

The independent test of the transport found it. A server closed with code 42 as its phone changed networks. After 12 s the app got `Superseded`.

**Cause.** A closed session answered only by its old path, and only for three probe timeouts.

**Fix.** After the application's close, a server still reads the path frames of our client's packets. It challenges a new address, and sends the close there once that has answered. A worker keeps its last 4,096 such sessions, or one for each 256 KiB of its memory, until they would have timed out. They count towards no limit, and hold up no drain.

**Other options.** To answer any source with the close saves a round trip, but breaks P7. To lengthen the closing state would let refused sessions fill a worker. To have the client confirm a close would not help with released clients.

**Cost.** The memory of those sessions, without their buffers. A close now carries an acknowledgement too, without which `stopped()` could fail for a stream that the handler had read.

**Tests.** The case of this name, and `tests/closes.rs` in homing-quic.
