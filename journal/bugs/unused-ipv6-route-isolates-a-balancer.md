# A healthy balancer stood aside when an IPv6 route that no phone used went

Status: fixed

The independent test of [counting a loss with no refusal](path-filter-hides-a-lost-route.md) found it. All phones used IPv4, and a balancer on `[::]` lost its IPv6 default route.
It stood aside for good if it had served nobody, or had once served an IPv6 client. No release has it.

**Cause.** Any witness that lost its route counted, and counted again after each lapse, with no sign that a phone needed the route.

**Fix.** A loss counts only for five minutes after such a sign (`homing-udp/src/routes.rs`). A refused reply is one. The loss itself is one only where no refusal may come: in IPv4 while a link has `rp_filter` on,
or on a machine that has no default route and reaches none of those that it served. It counts again after a lapse only while the machine reaches nothing beyond its own subnets, in either family.

**Tests.** `faults/run unused-ipv6-route-isolates-a-balancer`, and the table in `a_loss_counts_only_after_a_sign_that_phones_need_the_route`.

**Cost.** This takes back part of the earlier fix. A balancer that keeps one family's way out cannot know whether a filter hides phones in the other.
With `rp_filter` on, it stands aside for five minutes after it loses IPv4, whether phones use IPv4 or not, and is then ready. So does one that has served nobody, or that still reaches a client through a gateway.
A reverse-path filter in a firewall, which is the only kind for IPv6, hides a loss unless the machine reaches nobody.

**Rejected.** Counting only witnesses that were served lately would still let one IPv6 client take out a balancer just after it left.
