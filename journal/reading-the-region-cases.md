# An independent reading of the region cases

The cases of two regions were rewritten when [the regions became one fleet](../docs/regions.md). This compares them with those of cf46680e, and records some further attempts to break the design.

## Are they as strict?

Yes, for what is now promised. No bound, timing or assertion changed. The set-up changed from two fleets to one, whose halves are 80 ms apart.
`await_a_session` is stricter, since it now needs the west to be reached, where it used to give up in silence.

With one secret, a case could pass without ever using the other region. So the link between the regions was cut just after the start, which a case that relies on it must notice.

| Cases | With the link cut |
|---|---|
| The seven `…-takes-a-session-to-the-other-region…`, and `session-takes-the-other-regions-bridge` | All fail, as the session ends. |
| `two-regions-sessions-delay-a-move` | It fails, with an echo 9 s late. |
| `standby-is-left-pointing-at-the-other-region` | It fails, with an update after 20 s. |
| `move-to-another-regions-resolver-ends-the-session`, `move-to-a-network-of-another-region-ends-the-session` | Both pass. They check that a phone keeps to the address where it was last heard, as they did before, and say nothing of the link. |

`lost-region-strands-its-drivers` no longer covers two fleets that share a ledger and a roll. The manual no longer offers that, but a site passes through it between its upgrade and its joining. No case covers that stage with dispatch.

## Further attempts

None found a fault in the product.

| Attempt | Result |
|---|---|
| The twelve cases above and `lost-region-strands-its-drivers`, with the apps of cf46680e | All passed, once each. |
| `fleets-are-joined-by-the-manual` upgrades two fleets of cf46680e node by node, one in each order, and follows the manual's steps. It widens the backends' range on the way. | Sessions outlive each balancer's restart, and `homing status` succeeds after each step. During the upgrade, so does that of cf46680e. |
| `regions-are-named-in-the-midst-of-an-upgrade` mixes old and new balancers, couriers and apps in both places. | Every photo is stored once, and both releases' `status` succeed. |
| `third-site-relays-between-regions` and `region-without-a-quorum-serves-its-own-phones` lose the link. | Both do as the manual says. |

One guess was wrong. `status` failed while a drained balancer was down, but cf46680e's does too if that balancer is in `fleet.balancers`, and says why.

The manual did not say that direct return must list only a region's own address. Another region's would be sent from a network that does not own it. It says so now.

Nothing tried an old bridge beside regions, an old app behind a way that has grown longer, or a round trip over 80 ms.
