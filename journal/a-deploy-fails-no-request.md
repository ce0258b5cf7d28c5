# A deploy fails no request

## The problem

A drain moved the courier's work, but for an app's own services it was a crash. Pooled connections went on sending new requests to the stopping backend until it closed their sessions.
In four restarts, 8 of 8 requests in flight failed, and 7 of them had taken effect. All of one backend's chats were cut within 50 ms, and a download that still advanced was cut at the deadline.
When a backend hung, a new session was up in about a second, but the app was not told, and its streams stalled for 12 s.

## The rule

The gateway sends HTTP clients away and refuses nothing. The worker's drain (`homing-fleet`, with no I/O) alone decides when a session is closed, and the gateway only tells it that an answer is owed.

| Question | Options | Verdict |
|---|---|---|
| An HTTP/1 connection in use | Close it after an answer, or say `Connection: close` | Say it. A close alone races the next request. The service's own `Connection` header is removed, since clients differ in whether the first or the last counts. A head that comes in pieces is held back until it is whole. |
| A request behind that answer | Pass it on, or end the stream after the answer | End it. At first it was passed on, so a pipelined POST ran, while its client had to take it for one that never would (RFC 9112 §9.6). Telling the service to close would not do, since the head is changed after the service has written it. |
| An idle HTTP/1 connection | Close it at once, close it after some seconds, or leave it | Leave it. Any close races a request. The longer it is left, the likelier that a request comes and takes it away in safety, or that the service or the pool closes it anyway. |
| An HTTP/2 connection | A GOAWAY with the next answer, or at once | At once, with the largest ID, so that no call is refused. An idle channel then leaves without a call. One that has made no call is left alone until it does, or a client with no other backend would do nothing but connect. |
| A request in flight at the deadline | Cut it, or wait | Wait, until `backend.drain_limit`. That lasts until its answer has begun, and then up to 10 s more until the answer has arrived. An HTTP/2 call counts only once its client has ended it, since a chat never would. |
| A download | | It counts as an upload does. So an endless fast stream now holds its backend until the limit. |
| When long streams are cut | All at the deadline, evenly over the whole drain, or evenly after the deadline | At ten a second, ending at the deadline, and faster if that would begin in the first half. An even spread would cut a lone chat halfway for no gain, and a spread after the deadline would lengthen every deploy. |
| A hung backend's streams | Fail them once a new session is welcomed, or tell the app | Tell the app, and give it one call. A paused backend that wakes keeps its streams, and only the app knows whether its requests may be repeated. |

Handing sessions to the next process, and streams that resume on another backend, were declined before this work. The first needs a format for all of a connection's state, and a failed hand-over could reuse nonces. The second is a second transport.

## Results

`rolling-restarts-fail-requests` and the phones' `e2e/restarts.py` restart two backends in turn, with three requests of each client under way. `RESTARTS=50` makes them the full trial.
These are single runs on loopback, with debug builds on a busy machine. Requests take up to 300 ms unless a row says otherwise, and the service checks that none ran twice. OkHttp's retries were off.

| Clients | Restarts | Requests | Failed |
|---|--:|--:|--:|
| grpcio, curl and Chromium, before | 3 | Not counted | 9 or more. That run missed curl's errors. |
| The same, before the lull below | 50 | 8,711 | 1, Chromium's |
| The same | 50 | 9,418 | 0 |
| The same, with requests of up to 4 ms | 50 | 154,954 | 0 |
| OkHttp and grpc-java | 50 | 2,919 | 0 |
| URLSession on Linux | 50 | 1,275 | 0 |

Twenty quiet chats in a drain of 6 s were cut within 10 ms before, and now over 1.9 s.
In each run of 50, some drain took all of its 5 s, though most take under a second. An idle pooled connection was the first guess. In another run, each of the 9 such drains in 50 had no session left at 2.5 s, and one or two unfinished handshakes, for which a drain waits up to 10 s. They are probably dials that their phones gave up when another won.
With a round trip of 200 ms and 5% of loss each way, 16 restarts failed none of 1,673 requests by curl, grpcio and Chromium. Of those, 77 had `Expect: 100-continue` and a body of 60 kB.
A request to a hung backend failed after 0.33, 0.43, 0.47 and 1.06 s, once its app closed the stalled session. That app was sending. A quiet one finds out only when it next sends or watches.

### Chromium's own race

The HTTP/3 gateway already sent a GOAWAY, and was expected to need nothing. Chromium's log showed otherwise: it chose the session, read the GOAWAY in the same millisecond, and then failed to open a stream, with `ERR_CONNECTION_CLOSED` and no retry.
Two more runs failed in that way at their 8th and 14th restarts. A third's outcome was not kept.

Most requests begin just after an answer. So the gateway now holds a session's answers until 200 ms after its last one, and sends the GOAWAY then. Three runs of 150 restarts had no failure. It costs each busy session one delay of up to 210 ms in a drain.

### What a lingering stream costs

The phone's packets both ways, with their IP headers, over two minutes:

| | kB an hour |
|---|--:|
| One idle session | 21 |
| With a quiet stream on a draining backend, before | 890 |
| With only 20 quick pings after the request to move | 293 |
| With both sessions' keep-alives sent together | 34 and 37 |

The third row was a surprise. The two keep-alives came 10 s apart, so the watcher took the radio to be awake anyway, and watched half of the time.
The first three rows were counted from 14 s after the drain began. The last was counted from 24 s, when the watches that follow the quick pings have ended. From 14 s it is 50.

## What stands in the way

- **A request can cross the cut of a connection that was idle throughout the drain.** The window is one round trip. The request is not passed on, so a repeat is safe, and it is the same race as with any server's idle timeout.
  Only the phone can close it: the backend would say "close now unless you have written since byte N". That needs a new frame, and was not built.
- Requests over `tcp://`, which includes TLS to the service, cannot be seen or sent away. They are cut as long streams are.
- Chromium can still fail a request that a timer or a person starts in the millisecond in which the GOAWAY comes. No server can see that moment.
- An answer that pauses for over a second after its head looks like an event stream, and is cut like one. A `Content-Length` now tells them apart, for as long as the service and not the client holds the answer up. A streaming call or chunks do not.
- Sessions that are busy until `backend.drain_limit` are all closed together.

## Under a service manager

A node used to tell systemd that it was ready as soon as it had started, since readiness waits on other nodes, which might be started later. So `systemctl start` succeeded with no balancer running, and a roll could not wait on it.
Now it says so when `/ready` first succeeds. A timeout at the start would kill a backend that serves sessions while NATS is away, so the node extends that timeout for as long as it is live.
The watchdog follows `/live` and not `/ready`, for the same reason. Its 15 s are longer than the fleet's verdict of 12 s, so it ends no session that could have gone on. It uses SIGKILL, since a stopped process takes no other signal.

One unit file serves as a template too, since `%i` is empty in a plain unit. `deploy/guest/run` checked all of this under systemd 257, and a chat through two rollouts under a real kubelet.
On a busy machine, the emulated guest could not carry three balancers and two backends, whose probes timed out, so that trial has one of each.
