# A bridge with no phone stops before its load balancer notices

Status: open

**Found by** a model's test of the fleet.

**Promise.** A stopping bridge accepts connections for the first third of `bridge.drain`.

**How it showed.** It had exited 0.1 s after SIGTERM. The manual's HAProxy recipe tries another bridge, but a load balancer that does not would refuse phones until its checks fail.

**Cause.** A draining bridge stops as soon as it has no phone (homing-fleet's `bridge/mod.rs`).

**What to try.** No fix has been made. Wait for the end of that third as well.

**Test.** `empty-bridge-stops-before-its-load-balancer-notices`, an expected failure.
