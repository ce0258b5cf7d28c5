# Which limits break a promise

Release 0.2's manual listed limits beside [its promises](../docs/promises.md). This judges each one, by reading the manual, the bugs' files and the list of failing cases. "Known issue" means that the README lists it.

| Limit | Judgement |
|---|---|
| P8 is a percentile under loss | No promise is broken. No protocol bounds a time under random loss, and P8 says so. |
| An echo takes two round trips | No promise is broken. P8 times each direction, and P7 forces the second trip. |
| A quiet phone that has rebound is unreachable for 20 s | No promise is broken. P8's time for the backend runs from first hearing the new path. |
| Late moves at two million phones, and in a full fleet | Known issue ([at scale](bugs/late-handovers-at-scale.md), [when full](bugs/full-fleet-slows-moves.md)) |
| No verdict when half of the fleet is silent | [Known issue](bugs/half-the-fleet-vanishes.md), proven impossible |
| No resets after every disk is lost | [Fixed](bugs/late-balancer-skips-epoch-search.md). The delay under junk is a known issue. |
| A server on its own tells nobody of its crash | No promise is broken. P2's times are given a serving balancer, and the session still ends with a typed timeout. |
| Quick resets need ICMP | No promise is broken. A dropped report is a loss, and P2's bound for silence then holds. |
| A rejecting firewall makes a backend look dead | Fixed while its heartbeats pass, and otherwise [a known issue](bugs/rejecting-firewall.md) |
| A partition of 12 s ends the smaller side's sessions | No promise is broken, since P3 covers an owner that is cut off for 8 s. [Backends that start there](bugs/returning-nodes-are-outvoted.md) are no longer outvoted, and the README has what is left. |
| Silences add up, and our client leaves a silent session | No promise is broken. P3 says both, and nothing acknowledged is dropped. |
| A cut link loses packets for 1 to 2 s | [Known issue](bugs/cut-link-loses-packets.md) |
| A balancer that is cut off takes traffic for 3 to 5 s | Known issue, against P4 |
| Restarted balancers wait for a backend | No promise is broken. P4 has one that cannot route take no traffic. |
| A balancer can be seven epochs stale at most | No promise is broken while it hears any node, since it learns the epoch within a second. [Across a cut](bugs/ids-from-beyond-a-cut-are-dropped.md) it is fixed. |
| A new fleet drops valid IDs | [Fixed](bugs/new-fleet-drops-valid-ids.md) |
| Sessions go unanswered when a third of a large fleet is lost | Known issue, against P4. It has not been run again. |
| Floods and shedding drop valid packets | Past capacity P11 allows it. [Under a light load](bugs/light-load-loses-packets.md) it is fixed. |
| A session that is closed for memory loses unread bytes | [Fixed](bugs/eviction-drops-acknowledged-bytes.md) |
| Unique IDs rest on chance | No promise is broken in practice. A node with an old disk and clock has only chance to go by. A repeat needs one key, the same 32-bit incarnation and overlapping counters. |
| A forged ID passes once in 2^24 tries on a wide IPv6 network | No promise is broken. Every tag can be guessed, and the guess finds no session, since the packet has its own key. |
| Timing or a rebinding links paths | No promise is broken. P5 is about IDs, and P9 about deliberate moves. A phone cannot know of a rebinding. |
| The server reuses a stock client's ID | No promise is broken. P9 binds our client, and the other choice is to end the session. |
| A two-way relay passes challenges | No promise is broken. That address did answer, and the relay can read or change nothing. |
| Floods at one ID, or of handshakes, crowd out others | [Known issue](bugs/floods-crowd-out-others.md) |
| A raced stock client's replies stay on a failed balancer | [Fixed](bugs/raced-replies-stay-on-a-failed-balancer.md) |
| A receipt is only as durable as the store | No promise is broken. P10 covers the loss of backends and their disks. |
| A fresh fleet accepts a wrong store | [Fixed](bugs/a-fresh-fleet-accepts-a-wrong-store.md) while any node remembers, and otherwise a known issue |
| Two dead claimants block a delivery | [Fixed](bugs/two-dead-claimants.md), unless one is of release 0.2 |
| One driver can fill the store | [Known issue](bugs/one-driver-fills-the-store.md) |
| Work falls past capacity, and full links clear slowly | Known issue ([work](bugs/overload-outlasts-its-cause.md), [links](bugs/full-link-stays-full.md)) |
| A gateway's clients have no share of memory | [Fixed](bugs/eviction-frees-nothing-and-closes-everyone.md). |
| Pings that meet a failed balancer take up to 1.1 s at p99.9 | Known issue. It misses the design's 500 ms, and has not been measured again. |
| Stock clients wait for the router | No promise is broken. P2 and P8 exclude a failed balancer, and the session survives it. |
| Pings repeat, or the oldest are dropped | No promise is broken. An unconfirmed ping has no promise, and a repeat has the same `Nats-Msg-Id`. |
| Confirmed pings and events can be lost | Known issue ([pings](bugs/confirmed-ping-dies-with-a-node.md), [arrivals](bugs/arrival-dies-with-a-link.md)) |
| A phone remembers 1,024 updates and 4,096 senders | No promise is broken. An older retry is not shown, and gets `unknown`. |
| With no folder, or on release 0.1, a retry shows twice | Known issue, against "a retry is always safe" |
| Kotlin can lose a cancelled call's update | [Fixed](bugs/read-but-the-app-was-killed.md) with `peek` and `confirm`, and a known issue without them |
| Nothing has run on phones, radios, clouds or 1,000 machines | No promise is shown broken, and none is shown kept there. |
| The admin endpoints and the simulator's ports are open, and the tunnel is not encrypted | No promise is broken. P5 is about outsiders, and the fleet's network must be private. Session data is encrypted end to end. |
| A replay draws a worker's heartbeats to 16 addresses | No promise is broken. It needs the private network, and P6 is about the public side. |
| The fleet secret lets one pose as either end of a resumed session, and derived keys are not wiped | No promise is broken. Both need a node's secret or memory, and the threat model claims neither. |
| Whoever publishes on NATS can revoke drivers | No promise is broken. That is dispatch's interface, and NATS controls who may use it. |
| A subject or header that is not UTF-8 makes a backend reconnect to NATS | [Fixed](bugs/wide-space-drops-nats.md) |
| XDP without AES instructions may leak an ID key by timing | No promise is broken. It needs code on the balancer's machine, which is no outsider. |

## Where that manual contradicted itself

| Contradiction | How it is settled |
|---|---|
| P1 keeps acknowledged bytes, and a close for memory dropped them | [In the code](bugs/eviction-drops-acknowledged-bytes.md) |
| P11 keeps work near its peak, and the results show less | P11 stands, and the shortfall is [a known issue](bugs/overload-outlasts-its-cause.md). |
| P2, P4 and P10 left out their exceptions, and P8 left out "at any round trip" | The promises stand, and point to the known issues. P8 has the words again. |
| P3 lets no cut-off balancer end a session, and a partition does so after 12 s, not 20 s | P3 covers an owner that is cut off for 8 s. Its 20 s are for one that packets reach and whose heartbeats are lost. |
| Opening sessions touches no other, and memory closes the largest holders | The threat model says that no smaller holder goes first, and what many tokens can do. |
| Sessions outlive an outage of the store or NATS, and end if one backend alone has it | [How it works](../docs/how-it-works.md) says both. The phones are asked to move, as in a drain. |
| A queued photo stays until its receipt or until a refusal; an update never repeats, or does if the disk fails | The pages and the crate's comments all say "outcome", and all name the disk. |
| A photo that "the store refuses" is queued again, and a conflict is final | [The courier's page](../docs/courier.md) queues one that the store *fails to take*. |
| A retry is always safe, but not on release 0.1; events come at most once, and repeat | [Dispatch's page](../docs/dispatch.md) names the release, and says for each kind of event whether it repeats. |
| The upgrade keeps the fleet up, and separate folders give no receipts | The changelog says that sessions are served, and that photos wait if that step is left out. |
| A worker holds 250,000 sessions, or a share of 1,000,000 | The first is the library's default and the second the program's, as [the transport's page](../docs/transport.md) says. |
| A session holds 14 MiB or 29 MiB, and an unread stream holds up no other | Gateways set their own limit. The stream is settled [in the code](bugs/own-unread-streams-block-others.md). |
| New credentials take a restart, or SIGHUP | [The runbook](../docs/runbook.md#replace-the-fleet-secret) says which files take which. |
| `/ready` means "takes traffic", and an impaired backend takes some | It means "fit for new traffic", and [the page of metrics](../docs/metrics.md) gives the exception. |
| A drain lets uploads finish, or restarts one | They finish within `backend.drain`. One that is too short for them is [a known issue](bugs/short-drain-leaves-gaps.md). |
