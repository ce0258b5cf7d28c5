# An independent reading of the gateways', the old releases' and the limits' cases

[The choice of identity](identity-is-chosen.md), [running beside only the last release](only-the-last-release.md) and the stating of the proven limits each rewrote cases.
Someone who wrote none of that compared each with cf46680e, and tried the gateways on real processes.

## What broke

A reload that brought a new key probed only that key. If the service had stopped checking meanwhile, new streams were refused, but a stream that was amid a body kept the old key and that key's old verdict.
Ann's body then ran as `homing-driver: bob`. With an unchanged key the same stream was reset, as the manual promises.

| Option | Verdict |
|---|---|
| Reset every open stream of a service that is refused | A key that comes too early, or a service that is down during the reload, would end sound uploads and WebSockets. |
| Reset them only if a wrong signature got a success | A service with no page at `/` gives two 404s when it checks nothing, and two 403s when it lacks the key. The probe takes those alike. |
| Probe the keys that open streams still use, whenever a refused service's replies change | Chosen. `new-key-hides-that-a-service-checks-no-more` got a 200 for the forged request before. |

It costs a few more probes. An old stream can hold a key that the service has rightly dropped. After any refusal, that key is logged as failing and probed every 2 s until the stream ends. That refuses nothing once the new key passes.

## What held

- Logs, JSON and 100 KB of text were posted without a pause to gunicorn through the manual's three steps for a key. None failed: directly, behind nginx in HTTP/1 and HTTP/2, or by HTTP/3. That is now a case, as are the next two.
- A service that was down during a reload and came back without its check was refused on all four ways, and was served again once it was mended.
- A WebSocket outlasted a new key, passed text that looks like a request, and ended once a reload found no check.
- Node and gunicorn answered eight posts in a row of each size from 10 bytes to 1 MB, which their handlers left unread, by a named service and by HTTP/3.
- Three HTTP/3 clients posted without a pause into a drain. Each post that was sent got its answer and ran once, until the client heeded the GOAWAY.
- A bridge beside the HTTP/3 gateway gave curl no answer, after 3.7 s if it offered HTTP/2 and at once if not. It closed a waiting connection that went on sending, within 60 KB.

## What was left

- A service that restarts without its check is served until the next reload, and a body can then forge a driver. The manual now says to reload after a deployment. A probe at intervals would shorten that time, and not end it.
- A service that refuses by a 500 or a hang-up, and has no page at `/`, never passes until `probe` names a route that succeeds. The probe is repeated without end, so a looser rule would in time pass a failing service that checks nothing. The manual did not say so, and now does.
- Python's own server, when it accepts a post without reading it, spoils the same client's next request. It did so for up to half of one HTTP/3 client's small posts. The fault model allows that.
- Python's gRPC and Chromium were left to the existing cases. Firefox and quic-go were not tried.

## The gateways' cases

| Case | Verdict |
|---|---|
| `bodies-pass-for-requests-at-real-servers`, `fuzzed-bodies-pass-for-requests` | They moved to a key, and still need 160 believed requests. That left nothing to test plain headers with no proxy, which the manual calls safe for Node and gunicorn. `bodies-forge-plain-identities` now does. |
| The two that forge identities behind nginx | They lost Python's server, for which plain headers are no longer promised. For the other two they are stricter, since no wrong answer is excused and every request counts. |
| The three of `forged_heads.py`, and the three of partly read bodies | They are as strict for the new promise. Each needs the body to have run, and a sound request to have passed the check. |
| `unread-body-adds-a-header-that-is-not-a-proxys` | It would have passed if none of Ann's headers had reached the service. It now needs all four to. |
| `signed-request-carries-anothers-headers` | It is weaker by one retry, which is the proven limit of a proxy that keeps its connections. What is believed must still be exactly Bob's one request. |
| `proxy-joins-a-form-to-the-next-request`, `exited-app-outlasts-the-idle-timeout` | They test proven limits' remainders. The second also checks that the upload is reset. It takes three minutes, so it now starts first. |
| `posts-without-timestamps-use-up-the-ports` | It has the same ports and count. |
| The three of left connections, and the tests of the search | They went with their mechanism. Their services sleep after each answer, which now delays the next post as it would with no gateway. |
| The Rust tests | Each asserts the new behaviour as exactly. Heads and framing are refused as before. |

One cost is new. An HTTP/3 connection whose last request had over 16 KiB holds a port for a minute. No case measures that, and the manual gives its rate.

## The old releases' cases

| Case | Verdict |
|---|---|
| Those that ran only programs before cf46680e | No promise is left for them to test. Their data is opened by the new cases of fixtures, which also check a phone's queue, the keys' epoch and `verify`. |
| Those that moved to cf46680e or to fixtures | Their assertions are the same. The one of a backup before a move also checks what is reported missing. |
| `only-one-of-two-whole-copies-serves` | Any log line that named the store counted as a refusal. It now needs the refusal of a copy. |
| The other four of the store's limits | Each is a proven limit, and checks the remedy that the manual names. The hidden photo's leaves out a driver whom the ledger already knows, which could be fixed. |
| The audit's and the recorder's upgrades | They lost only excuses. They were read, and not run. |
| The depot's judge | It demands the same equality, once both readings have stopped growing. It was read, and not run. |

## The limits' cases

Each of the ten stands for a proven limit, and the promises narrow no further than those limits.

| Case | Verdict |
|---|---|
| The two of old folders, and the deleted photo | They check exact bytes, owners and outcomes, where the old ones checked one word. |
| `rejecting-firewall-loses-no-photo` | It needs the session to have ended, and each photo stored once. |
| The two drains, the update and the echo | They hold the stated bounds, and count every phone. Where a limit needs a phone out of reach, they need one. |
| `cut-link-loses-packets-for-half-a-second-at-most` | Five tries replace twenty. The old case needed luck to lose a packet, while the new one needs a loss in each try and times it. |
| `our-client-gets-round-a-mute-uplink` | It needs some reply to have been lost, and serves old and new sessions. |
| `bound-path-ignores-an-unreported-route` | It counts every datagram by its link, which is stricter than comparing IDs. |

One sentence goes beyond the proven limits: an interface that joins another network and keeps its address links the two. That is what is left of a bug that was otherwise fixed, and no case has it.
