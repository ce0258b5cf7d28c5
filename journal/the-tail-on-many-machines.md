# The tail, on many machines

## The questions, and the runs fixed beforehand

With two million phones, [updates took 8 to 17 s at p99.9](two-million-with-the-governor.md) where bare probes took 2.3 to 2.9. The slice on one machine of 32 cores takes 0.8 s, so one machine does not show that tail, and cannot say what causes it.

1. **Where does a late update wait, and what causes each breach of P4?** A quarter of `pelican.toml` on 50 machines, which is the least that has many robbed ones among them. Each has the load that it has at full size. The nodes of b17a84e4 play it once, and then those of any cure that is ready.
2. **Does the whole target hold on machines of the size on which it once collapsed?** `pelican.toml` with 80 balancers, on 80 machines of 4 cores for balancers, as many for backends, and 40 of 8 cores for phones. The new nodes and those of b17a84e4 play it once each.
3. **What does the loss of a third at the peak cost there?** `bench/scale/third-killed.toml`, once, with the new nodes.

A run is repeated only if it is void.

The quarter did not show the tail, so one more run was fixed after it: **b17a84e4's nodes at full size,** before any cure, to answer the first question.
