# A backend with direct return that had served only a near client missed the loss of its default route

Status: fixed

The independent test of [judging routes](node-that-cannot-reply-stays-ready.md) found it. A backend served one client on its own subnet and then lost its default route. None of nine phones got a reply.

**Cause.** When rejecting routes began to count, backends took on the balancers' rule that a served address must be cut off. This one could serve no far phone, so it never had such a witness.

**Fix.** A backend needs no witness for a missing route (`Routes::with_detour`). It still needs one for a route that rejects.

**Cost.** A backend with no default route in one family replies through the balancers after one refusal in that family, until the refused address has a route.

**Test.** `a_node_with_a_detour_needs_a_witness_only_for_a_rejecting_route`, in `homing-udp/src/routes.rs`.
