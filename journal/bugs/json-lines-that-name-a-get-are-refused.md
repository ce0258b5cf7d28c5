# With no key, lines of JSON or a stack trace are refused if they name a `GET`

Status: open

**Found by** the independent test of [the fix for the rest of a body](lenient-servers.md), which caused it. It takes plain use, and a895c637 and 83efc869 pass these bodies.

**How it showed.** Each of these is refused every time, unless its last line is ended:

- A batch of JSON lines, of any length, in which one line ends like `"GET /route"}`
- A stack trace that begins `Error: Cannot GET /route`
- A log of OkHttp's with ISO times, or YAML that has `request: GET /a`
- A note such as `ON-TIME TARGET 95%` or `BUDGET 2026/27`, before a last line `Actual: 93%`

The app sees a reset, and only the backend's log names the remedy. Indented JSON, one line of JSON and multipart forms passed.
A body in which a header of the gateway's follows such a line, as `x-real-ip` may in YAML, is refused however it ends.

**Cause.** Every line of compact JSON has a colon before any blank, and every line of a stack trace is indented. So each is a header to Python's server, and the head never ends.

**Why it stays.** To a server behind a proxy that has read up to the `GET`, these bodies do run with the next client's identity. To pass a target that has a quote would pass `/inner?"}` too.
The old bug is far rarer, but it let a driver act as another unseen. This one is loud, and a line end or a key avoids it.

**Test.** The case of this name is an expected failure.
