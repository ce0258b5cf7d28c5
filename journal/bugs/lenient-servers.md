# Some servers still take part of a body for a request

**Found by** the independent test of the fix for *requests*.

Each takes a hostile driver, and a server that keeps its connection with a body unread. The first two are the same at a895c637, which has no keys for the others.

| Case | The server | What happens |
|---|---|---|
| `rest-of-a-body-runs-as-a-request` | It reads a body's start. There is no proxy and no key. | The rest runs as a request with no identity. |
| `rest-of-a-body-takes-the-next-identity` | The same, behind nginx with `keepalive` | Ann's `GET /inner` runs with Bob's name and session, which breaks G4. |
| `skipped-line-joins-a-body-to-a-signed-request` | It skips lines that are no headers, behind that nginx, with a key. | Bob's signed request has Ann's header. |
| `rest-of-a-body-joins-a-signed-request` | Python's own reads a body's start, behind that nginx, with a key. | The same, since `GET` and Bob's target follow other words. |

The third server was written for its case. Python's own stops at such a line.

**Cause.** The search cannot know how much a server will read. It passes `GET` and a target after other words, and with a key a head that ends between two lines, because logs have both.

**Open.** A key stops the first two, unless Ann guesses Bob's target, as in the fourth. Turning off the proxy's `keepalive` stops the last three, and reading every body stops all four. The cases are expected failures.
