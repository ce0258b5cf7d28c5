# A backend that knew its clock to be behind accepted expired tokens

**Found by** the independent test of the fix for tokens.

**How it showed.** With one clock of three two hours behind, an open session and a new one got receipts 10 s after their token expired. A fresh JWT with `nbf` was told to come again for as long as it reached that backend. Release a895c637 accepts the first and refuses the second.

**Cause.** Only a clock that was ahead gave way to the fleet's.

**Fix.** The median counts in both directions.

**Tests.** The case of this name, and `one-slow-clock-turns-fresh-jwts-away`.

**Cost.** Where most clocks are wrong alike, a sound backend follows them, which it did not in a895c637. The expected failures `slow-clocks-outvote-a-sound-one` and `fast-clocks-outvote-a-sound-one` show that.

**Why that stays.** Take a run in which one clock is two hours behind, and one that happens two hours earlier, in which all the others are two hours ahead. Every node reads the same times in both, and one token has expired only in the first. A backend must be wrong in one of them, and a single wrong clock is the likelier.
