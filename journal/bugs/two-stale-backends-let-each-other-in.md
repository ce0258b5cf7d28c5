# A backend that stays out for a withdrawn token key is let in by another stale one

**Found by** the independent test of the fix for reloads.

**Kind:** a security hole. a895c637 keeps no stale backend out at all. **It takes** two backends that missed a replacement, and a short pause of all that withdrew the key.

The promise: removing a token key ends its tokens' use.

**Steps and result.** The first stale backend starts, and stays out. The one that withdrew the key is paused for 4 s as the second starts. Both stale ones become ready, and a withdrawn token is admitted 15 s after the pause.

**Cause.** The first one's answer does not say that it knows the key to be withdrawn, yet it ends the second one's asking. That one is then settled, and vouches for the key to the first.
A backend that stays out should name its stale keys as withdrawn, or its answer should settle nobody.

**Open.** The expected failure of this name shows it.
