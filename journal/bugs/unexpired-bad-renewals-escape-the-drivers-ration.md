# Wrongly signed renewals escaped their driver's ration if they had an expiry

**Found by** the tester of the fixes to tokens.

**How it showed.** 600 sessions of one driver each sent eight wrongly signed JWTs that had yet to expire. They took 9.3 s of the backend's next 10.

**Cause.** [A driver's debt](many-sessions-multiply-bad-renewals.md) spared a token whose key was being fetched, since such a token had cost no signature. [A later fix](just-published-key-is-called-invalid.md) made every wrong signature wait for a fetch.

**Fix.** Every try that does not extend its session is charged to the driver. The same tokens now take 0.2 s.

**Test.** The case of this name.

**Cost.** If more than seven sessions of one driver renew under a key that the backend has yet to fetch, they can wait 5 s longer.
