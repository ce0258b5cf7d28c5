# After a backend's pause of 3 s, open connections no longer go to TCP on a narrow, policed or cutting network

Status: fixed

**Found by** the independent test of sessions and bridges.

**Kind:** hang. **It takes** an ordinary fault, and later such a network.

**Promise.** T1 and T2: a session continues by TCP where UDP fails, and dials a bridge on noticing cuts or policing. `docs/transport.md`: "A path that cannot carry 1,200 bytes both ways counts as dead."

**Steps and result.** A connection through `homing connect` is open, and its backend pauses for 3 s. The client dials a second session, and the connection rightly stays on the first. Later the network changes, and the connection echoes 500 kB.

| The network | After a pause | With none |
|---|---|---|
| Drops UDP packets over 1,200 bytes | No byte and no error in 25 s (100 s in one run, with a limit of 1,000) | 2.4 s |
| Polices UDP at 128 kbit/s | About 35 s, for each transfer | 0.1 to 0.7 s |
| Cuts flows after 25 packets (one run) | Stays on UDP, and one transfer of six took 20 s | 0.3 s, then 0.03 s |

**How often.** 3 of 3 for each of the first two, and 1 of 1 each on a895c637. The controls, 0 of 3 each.

**Cause.** `Dialer::advance` (crates/homing-quic/src/dialer/mod.rs) has only `leader()`, the newest open session, call `report_to`. That is the only way to `Firewalls::on_carried`, which finds narrow, cut and policed flows.
The newest session is idle, and its small packets pass. The older one's small packets pass too, so silence brings no bridge either.

**Limits and variations.** A named service (`--service`) hung for 100 s too. By the code, it lasts until the newest session carries a transfer of its own or ends, and any second session will do, as after a gap in coverage or in a drain. Those were not run.

**Fix.** The session that is watched is the one that carries a transfer, until that has paused for 2 s, and otherwise the newest (`dialer/carrier.rs`). A session that is not answered is not chosen for what it has to send, since its backend may be the cause.

**Not chosen.** If every session reported, an idle one would declare UDP sound in the middle of another's trial.

**Cost.** A phone looks over its sessions once more for each packet. Nothing changes while it has only one.

**Test.** `older-session-hangs-on-a-narrow-path` and `older-session-stays-behind-a-policer`, in `older_session_never_takes_a_bridge.py`.

Seeds 3100000000 to 3100003999, and dense seeds 3110000000 to 3110002999, break no promise with the fix.

**An independent reading.** Both cases pass. The fix brought [one regression](older-sessions-messages-hide-a-policer.md), which is mended.
