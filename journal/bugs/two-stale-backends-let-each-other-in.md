# A backend that stays out for a withdrawn token key is let in by another stale one

**Found by** the independent test of the fix for reloads.

**Kind:** a security hole. a895c637 keeps no stale backend out at all. **It takes** two backends that missed a replacement, and a short pause of all that withdrew the key.

The promise: removing a token key ends its tokens' use.

**Steps and result.** The first stale backend starts, and stays out. The one that withdrew the key is paused for 4 s as the second starts. Both stale ones become ready, and a withdrawn token is admitted 15 s after the pause.

**Cause.** The first one's answer does not say that it knows the key to be withdrawn, yet it ends the second one's asking. That one is then settled, and vouches for the key to the first.

**Fix.** The answer of a backend that stays out says so, and is no reason to stop asking. So the second does not vouch for the key, and goes out when the paused one answers. Until then it serves, as [one that starts alone](../withdrawn-token-keys.md) does.

**What failed.** Having it name its stale keys as withdrawn also passed the case. But two such backends then keep each other out through any restart of one, which broke the runbook's remedy and `token-key-brought-back-on-new-backends-has-no-remedy`.
That remedy looks the same as a pause of over 10 s, so such a pause still lets both in.

**Test.** The case of this name.

**Cost.** The remedy takes 10 s or more to let the other backends in.

**An independent reading.** The long pause is real, and the expected failure `long-pause-lets-two-stale-backends-in` shows it. The likeness to the remedy proves only that this remedy cannot stay. One in which the operator says that the others are gone would tell the two apart.
