# When UDP fails in mid-session, a slow or unreachable proxy keeps the session off the bridge for up to two minutes

Status: fixed

**Found by** the independent test of the transport.

**Kind:** broken promise. **It takes** an ordinary fault.

**Promise.** If the proxy "fails or takes 2 s, it tries a direct connection too" (docs/library.md). A phone dials a bridge "after 5 s of silence, or 25 s" (docs/bridges.md).

**Steps.** `homing connect` runs with an `https_proxy` that is out of reach, as on a laptop that has left its office. It has a session by UDP. Then UDP is blocked. The bridge can be reached directly.

**Expected.** An echo after about 7 s, and 27 s at worst.

**Got.** None in 60 s. In a longer run it came after 120.5 s. With a working proxy that takes 1 s to connect, it came after 38.8 s.

**How often.** 3 of 3. The control, with no proxy, 0 of 3.

**Cause.** Where UDP has worked, the dialer ends each attempt after `BRIEF_ATTEMPT`, which is 0.9 s and doubles every third attempt (crates/homing-quic/src/ways/bridge.rs:15 and 75). Attempts are 16 to 32 s apart (line 93). The direct connection begins only 2 s into an attempt (crates/homing/src/client/tcp/opening.rs:27 and 102), so the first five end before it. `a-proxy-that-was-left-behind-is-not-needed` misses this, since UDP never works there.

**Elsewhere.** Not run: anything else that makes an opening take over 0.9 s, such as a round trip of 450 ms, a slow resolver, or the second handshake behind a TLS inspector.

**Fix.** The driver tells the dialer when an attempt goes through a proxy, and the dialer leaves such an attempt to run. Remembering a silent proxy would still have cost the 16 s until the second attempt, and would not have helped a slow one. Direct attempts stay brief, [with time for a long round trip](slow-bridge-waits-for-a-later-attempt.md).

**Cost.** Behind a proxy, TCP may be the first to find the end of a long loss of coverage. The session then uses a bridge until its next try of UDP.

**Test.** `faults/run stale-proxy-keeps-a-session-off-the-bridge`.
