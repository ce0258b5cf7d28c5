# A backend that stays out for a withdrawn token key is let in by another stale one

**Found by** the independent test of the fix for reloads.

**Kind:** a security hole. a895c637 keeps no stale backend out at all. **It takes** two backends that missed a replacement, and a short pause of all that withdrew the key.

The promise: removing a token key ends its tokens' use.

**Steps and result.** The first stale backend starts, and stays out. The one that withdrew the key is paused for 4 s as the second starts. Both stale ones become ready, and a withdrawn token is admitted 15 s after the pause.

**Cause.** The first one's answer does not say that it knows the key to be withdrawn, yet it ends the second one's asking. That one is then settled, and vouches for the key to the first.

**Fix.** A backend that stays out names its stale keys, and that keeps out any other that starts with one. The exception is a backend whose own disk shows that it withdrew the key and has been given it again. That is the operator undoing a mistake, and the accuser may have had the news from that very backend.

**What failed.** The first fix only kept the second backend asking for 10 s, because the runbook's remedy, a restart of one backend, looked like a longer pause. So the remedy has changed: stop all that stay out, and then start them. They serve nobody, so that stops no session.

**Tests.** The case of this name, `long-pause-lets-two-stale-backends-in`, `wrong-token-key-is-undone-by-a-restart`, and `token-key-brought-back-on-new-backends-has-no-remedy`, which follows the new remedy.

**Cost.** If an old key is brought back only on new disks, and those that withdrew it are gone, a rolling restart no longer lets the backends in. Their log names the remedy.

**An independent reading.** The changed case follows the log's new remedy and expects the same service, so it is as strict, though the remedy asks more of the operator. The new unit test fails without either half of the rule.
The cost is wider than stated, since [a mistake that has been undone](second-restart-forgets-a-restored-token-key.md) can need that remedy too.
