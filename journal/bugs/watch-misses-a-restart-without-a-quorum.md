# Without a quorum, a watch misses its backend's crash and restart

Status: open

**Found by** a model's test of pools and regions.

**Promise.** A watch for a dead backend draws a reset.

**How it showed.** One balancer of two had been down for 12 s. A watching phone's backend was killed, and started again at once. The phone heard of it after 17 s, at its keep-alive, in place of 0.8 s.

**Cause.** With no quorum, a worker mints IDs under incarnations that its heartbeats never name (`outrun_a_verdict` in homing-fleet's `worker/control.rs`). After the restart only the named one is declared dead, so those IDs' watches are answered as before.

**What to try.** No fix has been made. A worker's restart must end its unnamed incarnations too.

**Test.** None. The restart must fall between two watches, which are 0.8 s apart, and a stall would move it.
