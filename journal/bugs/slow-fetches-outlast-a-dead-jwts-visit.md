# Slow fetches of the keys outlasted a dead JWT's visit

**Found by** the independent test of the fix for JWTs that no key fits. It was never released.

**How it showed.** While a fetch took 4.5 s, apps with a dead token and no source were told to come again and again, and the last was refused after more than 30 s.

**Cause.** A hello waited 10 s for a fetch that began after it came. That left out the fetch that may be under way as it comes.

**Fix.** It waits for 15 s, which covers that fetch, the pause and the next.

**Test.** The case of this name.

**Cost.** A stranger's session may last 5 s longer.
