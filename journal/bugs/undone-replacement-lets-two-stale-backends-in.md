# A replacement that was once undone lets two stale backends in

Status: open

**Found by** the independent test of [the fix that remembers a restored token key](second-restart-forgets-a-restored-token-key.md), which caused it.

**Kind:** a security hole (M7). Release a895c637 keeps no stale backend out at all. **It takes** a key that a backend once lost and was given again, two backends that miss its later replacement, and a pause of over 10 s of all that withdrew it.

**How it showed.** As in [the earlier bug](two-stale-backends-let-each-other-in.md), both stale backends become ready and admit a withdrawn token, also after the pause. They stay out if the key was never restored, and did so before that fix.

**Cause.** That a key was restored is now kept for as long as the backend holds the key. So it ignores one that stays out for this key, even if that one tells of a later withdrawal. It then vouches for the key.

**Why the fix was not undone.** That would again keep a whole fleet out with the right key, which the release does not. Two stale backends that both start in such a pause are let in either way.
Forgetting the mark once no backend stays out would close this, but was not tried.

**Test.** The expected failure of this name.
