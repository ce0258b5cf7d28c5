# Restarting one backend let another's fast clock log its drivers out

**Found by** the independent test of the fix for tokens.

**How it showed.** One backend of two was two hours ahead, and served by the fleet's time. The other was restarted. The first then closed its sessions, and called tokens with an hour left expired. In a895c637 those sessions lived on.

**Cause.** Only the backends and one balancer vote. With two votes left there was no majority, and the backend's own clock stood.

**Fix.** A tie does not overturn a majority's verdict, while it allows the time that the majority gave.

**Test.** The case of this name.

**Cost.** If a lone backend and its balancer are wrong alike and only the backend's clock is set, it keeps the wrong time until the balancer's is set too, or it restarts. A backend that starts in a tie still goes by its own clock.
