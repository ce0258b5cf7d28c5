# With `balancer.shared`, a restarted balancer takes all the traffic

Status: fixed

The independent test of the fleet found it. Of 300 datagrams, three balancers got about 100 each before the restart, and one got all 300 after it.
When that one was paused, none of 30 phones was served.

**Cause.** `set_ready` (`homing-balancer/src/sockets.rs`) binds fresh sockets while the old, connected ones are still bound. As we read Linux from
6.13 on, they then form a second `SO_REUSEPORT` group, which gets every packet. The case may pass on an older kernel.

**Fix.** A socket that only sends holds an IPv4 address in IPv6's family (`Socket::bind_to_send`), and the kernel groups only sockets of one family. Unready
balancers and direct return both use it. Closing a balancer's own old sockets first would not do, since any other unready balancer's would split the group too.

**Test.** `a_shared_address_spreads_traffic_over_every_ready_balancer_whatever_was_bound_between`, and `faults/run shared-restart-takes-all`.

**One particular IPv6 address** has no second family, and Linux sets `IPV6_V6ONLY` on every socket that is bound to it. Groups are also kept apart by that flag.
So a socket that only sends is bound to the wildcard and then connected, which gives it the address without the flag. `faults/run shared-ipv6-restart-takes-all`
fails without this. An IPv6 variant of the Rust test passed without it, since Linux lists IPv6 sockets in the other order, and was dropped.

**Cost.** None was measured, since only binding changed. If a program of another user holds the same UDP port on another address, the wildcard cannot be bound.
The socket is then bound to the address itself, and a restart can still leave the traffic spread unevenly.
