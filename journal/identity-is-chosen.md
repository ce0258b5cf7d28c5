# Identity is chosen, and bodies are not searched

## The problem

The gateways told every HTTP service who called, and kept that safe by [searching bodies and leaving a connection after each](no-request-follows-a-body.md).
The search refused honest logs and lines of JSON, and still let crooked bodies through. A connection for each body used up the backend's ports at 470 posts a second where TCP had no timestamps.

A key turned the search off, and nothing showed that the service checked it. With a key and Python's own server, Ann's body ran as `homing-driver: bob`, with no proxy. So the advised remedy was less safe than the default.

## The rule

Each HTTP service's setting chooses a key, no identity or plain headers. A service with a key gets requests only after a probe has shown that it checks. Bodies pass unread.

| Option | Verdict |
|---|---|
| Keep mending the search | Each mending refused more honest text, and no search knows every parser. |
| A key for every service | Many services have logins of their own, and gRPC's libraries hide headers that are signed. |
| Default to no identity | An upgrade would take `homing-driver` away in silence. So a backend with no choice does not start. |
| Require 200 for a right signature and 401 or 403 for a wrong one | The earlier manual named no status and no route, and most services have no page at `/`. |
| Require only that a wrong one is refused | A service that ignores signatures and answers 404 would pass. |
| Require a refusal that a right signature does not get | Chosen. It is asked twice, in the order wrong, right, right, wrong, so that neither one odd reply nor two servers that take turns can pass. Replies such as 503 count for nothing. |

A reload that changes nothing keeps a service's status while it is probed again. Otherwise a reload in a busy minute would refuse every stream.
The probe tries one route on one server, so it catches a forgotten check and not a partial one.

## A service that stops checking

At first the probe ran only at a start and a reload. A service that was deployed again without its check was then served, and Ann's body ran as Bob (`redeployed_service_lets_a_body_forge_a_driver`).

| Option | Verdict |
|---|---|
| Probe every 2 s | Kept, for connections that stay open to a proxy. Alone it leaves every deploy 2 s in which to forge. |
| Connect, and then probe before the first body | It would be exact, since a new process inherits no connection. But a server with one thread, such as gunicorn's default, waits on our idle connection and never answers the probe. |
| Probe on the connection itself | Services are told to close a connection when they refuse a signature. |
| Hold a connection open, and probe when it closes | It blocks a server with one thread too, and misses a new process that starts beside the old. |
| Have the service sign its answers | Every service would have to change, and the forged request has run before any answer comes. |
| Check, and then connect | Chosen. One wrong signature must get the refusal with which the service passed. Connections share a check for 50 ms, so a busy backend sends a few dozen a second, and a quiet one pays a round trip to the service for each connection. |

An unclear reply vouches for nothing, so new connections wait. A service that is merely paused is waited for as long as its stream would have been, since that stream may be whole and its sender gone.

The check has a price. These are single runs against Python's server, with a new connection for each request.

| The service | What its drivers get |
|---|---|
| Takes 200 ms over every request, even to refuse it | 420 to 490 ms, and up to 740 ms at 33 connections a second |
| Allows 5 requests a second in all, and is sent 4 | 429 for 26 of 40, since the probes take the allowance |
| Answers 429 after ten wrong signatures | No connection after the eighth, although it would serve every right one |
| Answers 503 or 500 to everything for 1 s | A wait of 1 s, and no failure |
| Answers 404 or 401 to everything for 1 s, as a proxy with no route does | New connections are refused for longer than that, and an open one is reset |
| Leaves one probe unanswered | Every new connection waits for up to 5 s, since checks take turns |

Taking a 429 for a refusal would end the lockout, but a limiter in front of a service that has stopped checking gives the same reply.

No backend can close what remains: a service can drop its check between any probe and the request that follows.

## What stayed, and wrong guesses

- **A stream still follows a service that a reload has moved.** To end it there would fail the next POST of a client that does not retry. That is all that is left of the reconnecting.
- **HTTP/3 cannot reuse every connection after a body.** The first attempt did, and a test showed an accepted upload cut by the reset of a later request that was cancelled.
  Now a connection is kept only if the service has taken the body and answered with a success, and is never reset while an earlier body may be unread.
- **Idle connections were reset,** to save their ports, and services logged that as an error. A FIN and then a reset saves the port too, and the service reads an orderly end. After a request of over 16 KiB the close is orderly, since a proxy may still hold some of it.
- **gRPC was expected to check like any other service.** Python's library hides `grpc-timeout` and `grpc-accept-encoding`, which are signed, so the probe passed and real calls failed.
  To leave them unsigned would fail the check in services that do see them. A server that speaks only HTTP/2 cannot take a body for a request, so plain headers are safe there.

## Cost

- A client that sends one large upload for each HTTP/3 connection holds a port for a minute, and nothing wins those back now. That allows about 470 a second for each backend and address of a service.
- A server that leaves a body unread can spoil the same client's next request, and behind a proxy that keeps its connections another client's. Both happen without Homing too.
- Plain headers are only as safe as the operator's word.

Speed was not measured.

## A service that tires of wrong signatures

One that answered 429 to every wrong signature after its tenth got no new connections, since a busy service says that to all. Taking a 429 beside a success for a refusal would pass a rate limiter that lets every other request in.
So the probe then sends twelve signatures of each kind in a random order, and stops at the first reply that does not follow it. Later checks send two of each. One wrong signature that is accepted still shuts the service out.
