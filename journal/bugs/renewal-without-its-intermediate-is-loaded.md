# A running backend loads a renewed certificate that lacks its intermediate, and no new phone can connect

**Found by** the independent test of the fleet.

**Kind:** broken promise. **It takes** plain use.

Promise: "A running node refuses a chain that is out of date, has none of its present names, or newly lacks its first certificate's issuer" (runbook.md).

Steps: phones trust a root. The backend serves a leaf and its intermediate. The operator installs the renewed leaf alone, as by copying `cert.pem` in place of `fullchain.pem`. No signal is sent.

Expected the old chain to stay. Within 10 s the backend logs `loaded a new certificate`, with no warning, and a new phone's handshake fails to verify. Every backend that gets the file does the same.

It showed in 3 of 3 runs. The control, which installs both certificates: 0 of 3.

Cause: `ensure_successor` (`homing-cli/src/pem.rs:157`) calls `ensure_linked`, which passes any chain of one certificate (line 103). So a wrong intermediate is refused, and a missing one, the commoner slip, is not. The unit test at line 252 asserts this.

Elsewhere, untested: bridges use the same check.

Fix: call `ensure_issued` there. Its `phones_trust_the_issuer` already excuses a lone leaf that follows a lone leaf of the same issuer.

**Open.** The case `renewal-without-its-intermediate-is-loaded` shows it, as an expected failure.
