# A token outlived a corrected clock

**Found by** an independent test with stepped clocks.

**How it showed.** A session that opened while its backend's clock was a day behind outlived its token by a day.

**Cause.** A session read the wall clock once.

**Fix.** A token's expiry follows the wall clock when that gets ahead of the session's own. The node looks for steps twice a second, and then reviews tokens and certificates. Moving the session's whole clock would also have fired its other timers.

**Test.** The fault case `token-outlives-a-corrected-clock`.

**Cost.** A reading of the wall clock for each event. A clock that is wrongly stepped ahead now ends open sessions, as it already refused new ones.
