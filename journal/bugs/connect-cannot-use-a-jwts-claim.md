# `homing connect --service` calls a good JWT invalid if `courier.jwt.claim` is not `sub`

**Found by** the independent test of the connectors.

**Kind:** wrong answer. **It takes** a documented setting.

**Promise.** A good token is never called bad.

**Steps and result.** With `claim = "email"`, each connection is reset with "the driver's token is not valid". A token with no `sub` is called malformed.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** It uses `with_options`, which takes the driver from `sub` (crates/homing-cli/src/connect.rs:119), and has no option to name one.

**Fix.** It has no folder to protect, so it sends the JWT as it is and lets the backend say whose it is. An option for the driver's name would have worked too, but every user would first have met the error.

**Tests.** The case of this name.

**Cost.** If its file comes to hold another driver's JWT, its next session is that driver's.
