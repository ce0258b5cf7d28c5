# After a sloppy answer, the request behind the next body is dropped

**Found by** the independent test of the fix for *requests*.

It takes plain use of a sloppy service, and works at a895c637. An answer had a line end after its body, a body after a 204, a header such as `Time(ms): 7`, or two spaces in its status line.
Python's client takes all of these. Through Homing, its second `POST` after one got a closed connection.

**Cause.** The gateway stopped following that connection's answers. It then could not know where the answer to a body ended, so it closed the stream and did not reconnect.

**Fix.** It skips headers that it cannot read, and bytes that come while no request awaits an answer. After such bytes it still agrees to no WebSocket.

A second test found the same after an answer with over 256 headers, one in `gzip, chunked`, and one in HTTP/1.0 that has only `Keep-Alive`. The gateway now follows those too.

**Tests.** The case of this name, and `unusual-answer-drops-the-next-request`.
