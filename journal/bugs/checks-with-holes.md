# Some checks excuse known bugs, or would miss a fault

Status: partly fixed

The audit's own plants and a reading of the checkers found these.

- The audit or the simulator's checker excuses [half of the fleet vanishing](half-the-fleet-vanishes.md), [a lone balancer](lone-balancer-trusts-no-closed-port.md),
  [a cut link](cut-link-loses-packets.md), [a socket that overflows](light-load-loses-packets.md) and [a short drain](short-drain-leaves-gaps.md).
- The simulator has no checker for P11.

These are mended.

- The audit's `overload` story took the rate of 12 uploaders for the peak, though they fill about half of the link, so a halving of the work could pass.
  The work must now also be half of the link's rate, which no halved figure can reach. A short run did 1.30 of 2 MB/s.
- `crowd+direct` gave no verdict, because each move searched every phone's paths. With an index, a short record is judged in 22 s with its plants.
- `scenarios/failures/run.py` printed violations and exited with 0. It now fails on them.
- A socket test of the balancer failed once on a loaded machine. [A race for ports](two-balancers-take-one-port.md) makes it do that.

**No case shows the rest.** These are faults of the checks, and not of the product. Each excuse should go when its bug is fixed.
