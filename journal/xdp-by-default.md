# XDP by default

**This was undone before any release.** On veth devices, one kernel thread both forwards and delivers each packet. With the slice's 250,000 phones those threads filled in three runs of three, moves took 1.5 to 2.3 s at p99.9 where sockets take 0.15, and promises were broken.
No real card has shown otherwise, so `balancer.xdp` is `"off"` unless the operator sets it. The unit no longer grants the three capabilities, and the package no longer turns on forwarding. The checks below are those of `"auto"`.

**The problem.** The kernel's path forwards over ten times as many packets a core as sockets, but no package contained it, and it ran only if an operator named an interface and made the machine a router.

**The rule.** The package has the program, and a balancer uses it wherever that changes nothing but the cost.

"Wherever it loads" was the first plan. Reading what XDP skips showed these places where it loads and does harm, so each is checked first. Naming the interface skips the checks.

| Where it loads | The harm | The check |
|---|---|---|
| A machine with a firewall | Its limits by source stop applying. With DNAT to the balancer's port, packets come in through the stack and replies leave untranslated, which ends every session. | No chain of nftables has a hook, and iptables has no table. Counting tracked connections was rejected, since there are none at boot. |
| A machine with IPsec | The route's lookup knows no policy, so the tunnel would leave in the clear, and a backend that requires IPsec would drop it. The first version missed this. | The kernel lists no policy. It was tried with a policy that blocks, and not with ESP. |
| A container's veth | It drops every frame that XDP sends back, unless its peer has GRO on. | The device's XDP features, which follow its peer's. |
| Phones on one interface, the fleet on another | Every packet goes to the sockets anyway, and backends lose their bundles. | The routes of `routes_to` leave by the tunnel address's interface. |
| Several balancers on one address | The first would take the others' packets. | `balancer.shared` is off. |

## Routes without a router

`bpf_fib_lookup` refuses unless the interface that it is given forwards. Shipping `forwarding = 1` for every card would make each balancer a router. The program now asks again as if the packet came from loopback, so only loopback need forward.
That is also how the kernel routes a socket's own datagrams. It costs one more call of a helper that returns at once, which was not timed.

The package does not set it for IPv6. Setting any interface's IPv6 forwarding deletes the default routes that came from router advertisements, so installing the package could cut a machine off. A dual-stack balancer says which command to run.

## What is left

- No real card has been tried, and attaching resets the link on some.
- A firewall that is loaded after the balancer has started is not noticed. The unit therefore starts after the network's, but nothing watches later.
- Filters and shaping by `tc` or by a cgroup's programs, such as Cilium's host firewall or systemd's `IPAddressDeny`, are not looked for.
- The unit now grants three more capabilities to a process that reads strangers' packets. Dropping them after the start was not built: they belong to threads, and the runtime's threads share the same memory.

## The fault cases on XDP

Loopback has no native XDP. Moving the cases to other addresses would have meant rewriting them, so each balancer takes its loopback addresses with it into a namespace behind a veth, by `route_localnet`. The program now heeds that setting, as the kernel does.
XDP comes before a machine's filters, and a drop at the sender's end gives the sender an error. So a router's namespace lies in between, and applies each case's filter to what it forwards.

Of 105 cases in six files, 88 passed at once. A balancer that shares its address stays on sockets, so not all of those used the program.
Fifteen change the sandbox's own routes or bind a balancer's address, and [are left out](../faults/not-on-xdp.toml). **So losing a route has not been tested on XDP.**

**Two found a bug.** After a fleet has lost its disks, the socket path searches for the epoch of each unknown ID. The program passed up only the first 256 such packets in a window, so 400 made-up IDs just ahead of a phone's packet kept it from ever being reset.

| Option | Verdict |
|---|---|
| Pass as many as the search can take, 20,000 a second | No. Each CPU has its own allowance, so a flood over sixteen queues would cost two cores. |
| Prefer IDs that come twice, as the search does | No. The second case's junk comes twice. |
| **Remember what was turned away, and keep 256 more for IDs that return in a later window** | Built, and both pass. An ID that has had its chance rests for 2 s, so the same junk cannot keep the places. |

A flood of over 65,536 new IDs between two of a phone's packets makes the program forget the phone, as it does the search.

## A core's packets

`bench/balancer/run` gave these thousands of packets of 100 bytes a second, in three runs on a quiet machine, with thin LTO.

| | nftables | Sockets | XDP | XDP over nftables |
|---|---|---|---|---|
| Fed by other cores | 559, 418, 561 | 256, 215, 285 | 1,989, 1,960, 1,969 | 3.6, 4.7, 3.5 |
| Looped on one core | 551, 514, 577 | 253, 220, 241 | 2,834, 2,524, 2,967 | 5.1, 4.9, 5.1 |

At 2.6 GHz, a packet is then 1,300 cycles on XDP, 4,700 by nftables and 10,200 on sockets.

## The slice on XDP

`bench/balancer/slice.py` plays a scenario with each balancer behind a veth. A veth runs XDP on its sender's time, which would charge it to the simulator, so each gets a kernel thread, and the script counts that.
**The whole slice has not run so, and the goal of 0.4 of the fleet's cores is not shown.** It needs a quiet machine of 32 cores. With backends at 0.7 to 0.8, it cannot be met even if balancers cost nothing, since backends were about two thirds of the fleet.

A fortieth of it, with the attacks, the rotation and the deaths, saw no violation on the package's binary. The simulator ran late, so that proves nothing about P2, P8 or P12.
With 10,000 phones and no faults, the program handled nine packets in ten. Its thread took 0.16 of a core and the process 0.04, in one run on a busy machine, where a balancer on sockets takes 0.13 on a quiet one.
**So XDP saved nothing at that load.** The thread's cost is probably its wake-ups, up to 5,000 a second, which a busier balancer would share among more packets.

## One queue was too few

We later played 20,000 of the slice's phones, with its faults, on four cores of a busy machine and with no LTO. With one queue for each balancer, the two threads took 0.34 of a core for 3.8 million frames in the run, which is about 5 µs a frame. So the whole slice needs nearly two cores of such threads for each balancer, and twice that while the other is dead. It had one. On sockets a balancer has several threads.

The script now spreads each veth's frames over `$QUEUES` queues, by their flows, as a card does. The frames did spread over the queues. But four threads for each balancer took twice the CPU of one at that load, since each wakes for fewer frames, and our four cores could no longer carry the simulator.

| Queues | The simulator's lateness at p99.9 | Violations |
|--:|--:|---|
| 1 | 282 ms | None |
| 4 | 3,017 ms | P4: 3, P8: 23 |

**So neither run proves anything about the slice,** which needs a quiet machine of 32 cores and `QUEUES=8`. The product's part remains: a queue that is full in front of the program is a full link, which no governor sees or sheds in order.
