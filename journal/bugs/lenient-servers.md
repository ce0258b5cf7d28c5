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

**Fix, with a key.** The signature names and covers every header that a proxy passes as it is. The manual's check refuses a request that has any other, a second `Host` or length, or its own request line in a header.
So the last two cases pass, whatever the server reads. A server that skips lines can still be made to add a header about the connection, or a length to a request that had no body.

**Cost.** A proxy must leave the signed headers alone, and the service must list those that its proxy adds.

**Open, with no key.** Take one body, `12:00 GET /inner` and a second line `12:01 done`, and two services behind the same nginx. One reads it all, and the other reads six bytes.
nginx takes the whole body and gives the same answer in both runs, so the gateway cannot tell them apart. To pass it is right in the first, and lets `/inner` run as Bob in the second.
With no proxy, the service's kernel takes the body in the same way. There `Connection: close` would help, but [it loses uploads at other servers](../no-request-follows-a-body.md), and to say it only for small bodies stops nobody who pads theirs.
This shows only that no search of bodies can be both safe and pass every log. A key stops both cases, and so does reading every body.
**Fix, with no key.** So the default refuses. A word that ends in `GET`, before a line's last word, now begins a head wherever it stands, if that last word has a slash or a `%`.
Such a body is refused if it ends within one of that head's headers. `rest-of-a-body-takes-the-next-identity` passes.
The cost is that `12:00 GET /a` and a last line `12:01 done` with no line end are refused, as they already were with a version. A unit test had asked for such a log to pass, and now asks that only if its last line is ended.

**Open, behind a proxy.** `TARGET 12` and a last line `eta: 5` is plain text that `word-that-ends-in-get-is-refused` demands should pass. A server that has read `TAR` runs `GET 12` as the next client, as `plain-words-take-the-next-identity` shows.
That target is not valid HTTP, so it does harm only at a service that routes a name with no slash. A server that both reads part of a body and skips lines that are no headers can also still be misled, by any log that ends in a request. A key stops both.

**Open, with no proxy.** Take a large upload whose second half has a request line, as a log or a batch has, and two servers that answer after its first bytes. Node reads on, and Python's runs the rest.
The gateway must send the head before it has that half, and both servers then take and answer the same bytes until the line has been sent. If the head says `close`, Node loses the upload. If it does not, the gateway must either send the line, which Python runs, or refuse the upload that Node was owed.
It sends it, because that request has no identity: a body that forges one is refused. `rest-of-a-body-runs-as-a-request` is an expected failure. The proof does not cover bodies small enough to hold, but a driver can pad any.

**An independent reading.** The argument holds for what it claims: one body must pass in one run and be refused in the other, and a search sees only the body.
It does not show that the bug has no fix. To demand a key, or to refuse such logs, would stop it at a cost.
The claim about a key was too wide, since [Python's own server skips some lines too](body-gives-a-signed-request-a-body.md).
The changed cases are as strict as before. The changed test of the search is weaker by one body, on purpose, and the signature now answers for that body.

**An independent reading of the fix with no key.** The changed row of the search's test reverses one verdict on purpose, and the new verdict is right: that body is the attack. Its other rows are as they were, and the new ones fail without the rule.
The seeded tests asked only that cuts change no verdict. `no_rest_of_a_body_that_passes_gets_a_path_with_the_next_headers` now checks the rule against a model of Python's server, at every offset.
The cost is wider than logs, since [JSON lines and stack traces are refused too](json-lines-that-name-a-get-are-refused.md).
What stays open is no curiosity either. `GET logout` and `GET route?driver=1` both ran as Bob, and Python's own server of files maps `secret` to `/secret`. At such a service, the fix guards only paths of two or more parts.
The argument with no proxy holds for large bodies, as a choice between two harms. Its case has a small body, which it does not cover.
