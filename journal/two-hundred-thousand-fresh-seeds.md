# Two hundred thousand fresh seeds

[The planner](one-planner.md) was to be kept only if it was no worse than cf46680e on 100,000 fresh plain and dense seeds. It had played 7,400.

## The run

An optimised build of b70f838e played them with `homing sim seeds --first N --count 2500`, with and without `--dense`.

| Seeds | From | Sessions | Handovers | Failed |
|---|---|---|---|---|
| 100,000 plain | 3730000000 | 639,964 | 4,479,253 | 3 |
| 100,000 dense | 3740000000 | 799,026 | 4,278,255 | 1 |

Each of the four was traced. None lost data or broke a session.

| Seed | Promise | That seed on cf46680e | Cause | State |
|---|---|---|---|---|
| 3730045947 | P4 | Passes | [The checker's](bugs/p4-blames-a-sound-balancer.md) | Fixed |
| 3730046850 | P8 | Fails | [A photo repeats what a paused balancer held](bugs/photo-repeats-what-a-paused-balancer-held.md) | An expected failure |
| 3730067104 | P8 | Passes, but a small scenario fails alike | [A standby overtakes a new TCP connection](bugs/standby-overtakes-a-new-tcp-connection.md) | Fixed |
| Dense 3740091158 | P12 | Fails | [An update is risked in a probe of size](bugs/update-is-risked-in-a-size-probe.md) | Open, with an expected failure |

## What this does not show

cf46680e did not play these 200,000 seeds, so the two builds' counts cannot be compared. What is known is that cf46680e also shows each of the three faults of the product.
[An earlier sweep](bugs/hard-move-is-late-on-a-slow-path.md) of as many other seeds had 2 failures, and counts this small cannot tell 2 from 4.

The sweep was not repeated after the two fixes, or after the changes to the handling of overload that followed b70f838e.

## What the tracing taught

- A seed that passes on another build proves little, since any change shifts its luck. A scenario of ten to 200 phones that forces the situation settles the question in seconds.
- More phones can hide a bug. The paused balancer's showed with 30 and 100 phones that moved at random, and not with 200.
- `--trace` does not show which balancer carries a datagram, and both failures of P4 needed that.
