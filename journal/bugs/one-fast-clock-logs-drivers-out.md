# One backend whose clock is ahead stays `ready`, tells phones that valid tokens have expired, and those phones never try another backend

**Found by** the independent test of the fleet.

**Kind:** wrong answer. **It takes** an ordinary fault.

Promises: nodes' "clocks may show any time", and every promise holds "with no operator's help" (promises.md). "A session ends when its token expires", and an app may "call `set_token` in time" in place of a token source (courier.md).

Steps: two backends, with one's clock two hours ahead, as after a hardware clock in local time. Sixteen phones with no token source dial with tokens of one hour. Then stop that backend.

Expected all to be served, since a sound backend ran throughout. Between 4 and 10 got "the driver's token has expired". They still failed every ping 20 s after that backend had gone.

It showed in 3 of 3 runs. The control, whose clock is right: 0 of 3.

Cause: each backend judges by its own clock alone (`homing-courier/src/server/line.rs:245`), and nothing compares nodes' clocks. The client throws its token away at the first refusal (`client/driver.rs:290`).

It spreads: that backend stays empty, so after a minute the others send it their idle sessions. In one run, 17 of 30 phones on the sound backend could no longer upload after 80 s, against 0 in a control. Untested: with a token source, a second refusal in a row fails uploads.

**Fix.** Heartbeats carry wall clocks, and each balancer answers with the median of its own and its backends'. A backend that is over a minute ahead of that judges tokens by it. One that is behind at first kept its own time, and [now follows it too](one-slow-clock-accepts-expired-tokens.md). Either logs a warning, and says `Busy` in place of calling a token invalid, since to a slow clock a fresh JWT has yet to begin.

Impairing it was the first plan. But it can now judge, and the fault model lets clocks show any time, so a rolling restart must not stall on one. With one balancer and one backend there is no majority, and the backend's clock stands.

Following the median [proved wrong](one-slow-clock-accepts-expired-tokens.md) where most clocks are. Such a backend now says "later", and is impaired once it has.

**Tests.** The case of this name.

**Cost.** A few bytes in each heartbeat. Certificates are still judged by each backend's own clock.

The case `stepped-clock-ends-open-sessions` steps one backend's clock under open sessions.
