# A client acknowledges a stream, and discards it with its session

Status: fixed

The independent test of the transport found it. An app made one request and kept no handle. The server then sent a stream, saw it acknowledged, and ended the session. The next `session()` gave a new, empty one.

**Cause.** The client kept an ended session only if the app had never been given it.

**Fix.** What counts is whether the app holds a `Session` when the client lets go. If not, the client takes the session back when its last stream is dropped, if it has streams to accept. A close with an error is kept likewise. To take back every session with unaccepted streams would have given the manual's loop each such session twice.

**Cost.** An app that ignores its server's streams and holds no `Session` gets one ended session from `session()`.

**Tests.** The case of this name, and `a_stream_that_nobody_could_accept_is_kept_whichever_handle_goes_last`.
