# A revoked driver's requests went on

**Found by** the independent test of the fixes to streams' endings.

**How it showed.** A slow service went on getting a driver's pipelined requests long after `revoked`.

**Cause.** A gateway passes on what it has acknowledged, however the session ends. It could not tell a revocation from any other end.

**Fix.** A revocation disowns the session, which resets its forwarded connections at once. The close code would not do, since an expiry and a reload share it. A stream whose session had ended before the revocation is still passed on.

**Test.** The fault case `revoked-drivers-requests-go-on`.

**Cost.** One more look at the session each time that a connection's task wakes.

**Other closes.** After an expiry, a withdrawn key or a reload, a stream that has arrived whole is passed on. An unfinished one is reset at once, with any requests in it.
