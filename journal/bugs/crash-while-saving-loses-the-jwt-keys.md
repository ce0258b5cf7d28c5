# A crash while saving lost the JWT keys

**Found by** the independent test of logins.

**How it showed.** A backend that died as it saved the keys had none in the login service's next outage.

**Cause.** The copy was emptied before it was written.

**Fix.** It is replaced in one step. If that fails it is removed, since it may hold a withdrawn key.

**Test.** The fault case `crash-while-saving-loses-the-jwt-keys`.

**Cost.** Nothing measurable.
