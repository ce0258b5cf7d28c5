# A reload to another login service keeps the old issuer's sessions while the new URL is down

**Found by** the independent test of the fixes to the gateways.

Kind: security. Takes: a change of `issuer` and `jwks`, with the new URL down or mistyped. a895c637 has it too (played), where no change closed a session.

Promise: "Withdrawing a key closes its sessions, as does a change of the issuer, audience or claim" (courier.md).

Steps: a session rests on a JWT of `login`. A reload sets the issuer `another`, and a URL that answers 503.

Expected the session to close. The reload succeeds, and 20 s later it still opens new streams.

It showed in 3 of 3 runs at 7fbf524d. The control, whose new URL works: 0 of 2.

Cause: the terms are only in each key's fingerprint, and `jwt.rs::has_withdrawn` says no until the new verifier has a set. No keys are needed to know that the issuer has changed.

**Fix.** A part of each key's fingerprint stands for the issuer, audience and claim, and is compared without any keys.

**Tests.** The case of this name.

**Cost.** None.
