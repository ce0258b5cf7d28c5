# One machine's wrong clock makes a sound backend misjudge tokens

**Found by** the independent test of the fix for tokens.

**Kind:** two regressions, since a895c637 passes every case. **It takes** a balancer with a wrong clock, which the fault model allows.

**A lone backend takes its balancer's time.** The balancer is two hours ahead as the only backend starts. That backend, whose clock is right, says that a token with an hour left has expired, even a minute later. If the balancer is behind, an expired token gets a receipt.
By the code, its first heartbeats carry no time, so the first median is the balancer's clock alone. It takes that for a majority's verdict, and [a tie does not overturn one](restart-lets-a-fast-clock-log-drivers-out.md).

**Two clocks of five win.** One balancer of three and one backend of two step two hours ahead, as they would on one machine. The sound backend then calls its driver's token expired.
Each balancer's median is of the backends and itself, and a backend believes whichever answered last. So its time jumps back and forth every second or two.

**Fix.** A balancer gives no time while it knows no backend's. A backend keeps each balancer's word, and takes the middle of them once most have given one.

**Cost.** A backend judges by its own clock until most balancers are upgraded.

**Tests.** The cases `lone-backend-takes-its-balancers-fast-clock`, `lone-backend-takes-its-balancers-slow-clock` and `one-fast-machine-logs-anothers-drivers-out` show them.
