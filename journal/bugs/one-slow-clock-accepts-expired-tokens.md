# A backend that knew its clock to be behind accepted expired tokens

**Found by** the independent test of the fix for tokens.

**How it showed.** With one clock of three two hours behind, an open session and a new one got receipts 10 s after their token expired. A fresh JWT with `nbf` was told to come again for as long as it reached that backend. Release a895c637 accepts the first and refuses the second.

**Cause.** Only a clock that was ahead gave way to the fleet's.

**The first fix** let the median count in both directions. A sound backend then followed a wrong majority, which it did not in a895c637. It served expired tokens, or called good ones expired.

**Why no clock can be believed.** Take a run in which one clock is two hours behind, and one that happens two hours earlier, in which all the others are two hours ahead. Every node reads the same times in both, and one token has expired only in the first.
So the backend may neither serve that token nor call it expired.

**Fix.** A token must be good by the later of the two times, and is called expired only by the earlier. Between them its phone is [asked for another, and told to come again](../tokens-that-cannot-be-judged.md).
An open session counts on from the time that admitted it, and jumps only to the earlier one, so a disputed step ends none. The rule that no token is invalid while the clock is wrong is gone, since `nbf` is judged by the later time.

**Tests.** The case of this name, `one-slow-clock-turns-fresh-jwts-away`, `one-slow-clock-keeps-a-phone-from-its-source`, `slow-clocks-outvote-a-sound-one`, `fast-clocks-outvote-a-sound-one`, `fast-clocks-end-a-sound-backends-sessions` and `fast-clock-keeps-drawing-phones`.
The fifth once demanded a receipt while the clocks were wrong, which by the two runs contradicts the first. It now demands no refusal, and a receipt under the same token once they are set.

**Cost.** A backend whose clock is ahead by more than a token has left takes no session under it, where it used to go by the fleet's time. It is then impaired while another is ready and not cordoned, so that phones go elsewhere. My first version did not ask that, and sent an expired token to a cordoned backend whose clock was slow.
It is not impaired before it has turned one away, or a clock that is two minutes fast would stall a rolling restart. Where most clocks are that far ahead, no backend takes the token.

**What is left.** A backend that is wrong together with most others serves by its clock, as in a895c637. To it, the sound one looks like a single wrong clock, which must not stop the fleet.
A lone backend that starts in a tie with its balancer goes by its own clock, as in a895c637 (`lone-backend-goes-by-its-wrong-clock`). Doubting it would let the balancer's clock alone stop the fleet.
Certificates are judged by each backend's own clock (`slow-clock-admits-an-expired-certificate`). No fix was tried for that.

**An independent reading.** The two runs are alike to every node, so the old `fast-clocks-outvote-a-sound-one` and the case of this name could not both pass. The new one is weaker by just that much, and still fails on 83efc869.
The price is new since a895c637, which passes the old case: in a fleet of two backends, one machine with a fast clock that runs a backend and the balancer stops all new sessions.

The same argument has two more pairs, and in each the fix serves, as a895c637 does, where 83efc869 did not.
An open session outlives its token if all clocks were slow and only the others are set (`clock-that-alone-stays-slow-keeps-its-sessions`), since that looks like `fast-clocks-end-a-sound-backends-sessions`.
A fast clock admits a JWT before its `nbf` (`one-fast-clock-admits-a-jwt-early`), since that looks like `one-slow-clock-turns-fresh-jwts-away`. Both are expected failures.
Two other faults could be fixed: [a session from a tie](session-from-a-tie-of-clocks-outlives-its-token.md), and [a step that is undone](clock-that-is-set-back-ends-a-session-early.md).
