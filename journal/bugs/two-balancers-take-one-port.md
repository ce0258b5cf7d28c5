# Balancers that started together could take the same tunnel port

Status: fixed

A socket test of the balancer had failed once on a loaded machine. Sixty runs of those tests, each on two cores of a machine with a load of 57, gave one
failure: `Address already in use` for a port of 0.

**Cause.** A balancer bound a plain socket to see that its address was vacant, or to draw a port, and closed it before it bound its own sockets.
Another could take the port in between. If that was a balancer, both started and the kernel split the tunnel's packets between them. We cannot
show that this was the first failure's cause, since its output was not kept.

**Fix.** The first socket is bound alone, and only then opened to the others (`Group::alone`), so the test and the use are one step.

**Test.** `of_balancers_that_start_together_on_one_tunnel_address_only_one_starts`. Without the fix, two or three of eight started, in three runs of three.

**Cost.** None. Only the start changed.
