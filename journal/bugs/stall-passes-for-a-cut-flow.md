# A balancer's stall leaves a phone unwatched for ten minutes

Status: partly fixed

A count in [the model of robbed machines](../updates-on-robbed-machines.md) found it. In 180 s, 54 and 118 of 1,500 phones stopped watching, so an update after a rebinding waited for their next ping.

**Cause.** A port that replaces another asks for answers. If one is missed and the port is replaced too, the phone takes that for a firewall that cuts flows. A balancer that stalls for a second does the same.

**Fix.** The first such death stops watches for a minute, and only the next in a row for ten.

**Cost.** Behind such a firewall, watches use up one more port.

**What is left.** Those phones are still unwatched for that minute. With no pause at the first death, only 5 and 7 phones stopped at all, but `tcp/cut-flows` missed its goal in a build that had this and other changes. The gain in updates' p99.9 was within the noise of two seeds.

**Test.** `a_path_whose_second_port_dies_under_its_watches_gets_no_more_for_a_while`, in the transport's tests.
