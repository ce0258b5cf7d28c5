# Some checks excuse known bugs, or would miss a fault

Status: open

The audit's own plants and a reading of the checkers found these.

- The audit's `overload` story takes half of the link for the peak, so a halving of the work passes (`audit/check/overload.py`).
- `crowd+direct` gives no verdict, because judging it takes too long.
- The audit or the simulator's checker excuses [half of the fleet vanishing](half-the-fleet-vanishes.md), [a lone balancer](lone-balancer-trusts-no-closed-port.md),
  [a cut link](cut-link-loses-packets.md), [a socket that overflows](light-load-loses-packets.md) and [a short drain](short-drain-leaves-gaps.md).
- The simulator has no checker for P11, and `scenarios/failures/run.py` prints violations without failing on them.
- A test in `crates/homing-balancer/tests/sockets.rs` failed once on a loaded machine. No cause was found, though it may be [the race at the start](balancers-started-together.md).

**No case shows it.** These are faults of the checks, and not of the product. Each excuse should go when its bug is fixed.
