# The design journal

Each entry records a decision: the problem, the options with their numbers, and what failed. Entries describe the code of their day.
[The manual](../README.md#manual) describes the present. [Each bug](bugs/README.md) has an entry of its own.

## The transport

| Entry | Subject |
|---|---|
| [own-transport](own-transport.md) | Why Homing has its own QUIC, on rustls |
| [validate-then-switch](validate-then-switch.md) | When a backend switches paths |
| [repeat-policy](repeat-policy.md) | How many times to send a move's packets |
| [another-port](another-port.md) | How a phone gets round a failed node |
| [congestion-control](congestion-control.md) | Sending photos at the link's rate without delaying pings |
| [congestion-politeness](congestion-politeness.md) | Telling our own queue from jitter and from others' |
| [congestion-pacing](congestion-pacing.md) | Pacing at a measured rate, for shorter queues and fewer bytes |
| [copies-by-the-standby](copies-by-the-standby.md) | Copies by the standby path |
| [narrow-and-changing-links](narrow-and-changing-links.md) | Links that grow longer, reorder, or are narrow |
| [what-a-move-leaves-in-flight](what-a-move-leaves-in-flight.md) | What a move leaves in flight |
| [a-bad-radio](a-bad-radio.md) | Telling a bad radio from congestion |
| [one-clock-for-late-data](one-clock-for-late-data.md) | One clock for late data |
| [early-hello](early-hello.md) | The hello goes with the handshake's last flight |
| [one-list-of-ways](one-list-of-ways.md) | One list of ways, one budget, and when to take TCP |
| [leaving-a-poor-path](leaving-a-poor-path.md) | Leaving a poor path |
| [fades-beside-noq](fades-beside-noq.md) | Fades, with real processes and beside noq |
| [tcp-in-the-client](tcp-in-the-client.md) | The client's TCP ports |
| [a-cold-standby](a-cold-standby.md) | A photo beside a cold standby |
| [port-checks](port-checks.md) | Port checks and the stampede, which are not in the product |
| [liveness](liveness.md) | The rule for silent sessions |
| [timing-a-silence](timing-a-silence.md) | Balancers time a silence, and the phone only listens |
| [reading-the-silence-cases](reading-the-silence-cases.md) | A second reading of the tests and promises that this changed |
| [the-last-ids](the-last-ids.md) | When a session may risk its last IDs |
| [moves-in-a-handshake](moves-in-a-handshake.md) | A change of address in a handshake |
| [fragments-in-the-tunnel](fragments-in-the-tunnel.md) | Datagrams that do not fit in the tunnel |
| [same-address-on-two-networks](same-address-on-two-networks.md) | Telling two networks apart when both give the same address |
| [watches](watches.md) | Reaching a quiet phone after its NAT rebinds |
| [one-planner](one-planner.md) | One planner and one budget for a phone |
| [stock-clients-that-move](stock-clients-that-move.md) | Keeping a stock client's download going after a move |

## The fleet

| Entry | Subject |
|---|---|
| [no-control-plane](no-control-plane.md) | Keys and routing from one secret |
| [connection-ids](connection-ids.md) | What an ID holds, and how it is encrypted |
| [membership](membership.md) | Our own heartbeats, and not a gossip library |
| [placement](placement.md) | Where new sessions go |
| [verdict-of-death](verdict-of-death.md) | How release 0.1 found a dead backend |
| [a-slow-plain-verdict](a-slow-plain-verdict.md) | The slower verdict that replaced it |
| [one-verdict](one-verdict.md) | One wait for silence, packets that wait for a verdict, and fleets that have lost their disks |
| [second-fleets](second-fleets.md) | Nodes with a retired secret, or on the small side of a partition |
| [size-of-the-fleet](size-of-the-fleet.md) | Why every node remembers how large the fleet is |
| [whom-a-new-balancer-judges](whom-a-new-balancer-judges.md) | Counting silence only for backends that a side has heard |
| [replacing-the-secret](replacing-the-secret.md) | A change of secret that only goes forward |
| [waking-from-a-pause](waking-from-a-pause.md) | What a paused worker does with its backlog |
| [planned-stops](planned-stops.md) | Drains, and rotations in a hurry |
| [flood-at-one-id](flood-at-one-id.md) | The guard against replays of one session |
| [direct-return](direct-return.md) | What it is worth to reply straight to the phone |
| [routers](routers.md) | A router that drops a failed balancer |
| [evening-out](evening-out.md) | Evening out the load |
| [following-a-driver](following-a-driver.md) | Explaining one driver's bad afternoon |
| [operating](operating.md) | The settings, commands and signals |
| [loading-a-renewal](loading-a-renewal.md) | Loading a renewed certificate |
| [doubts](doubts.md) | What a phone does with a balancer's doubt |
| [quorum](quorum.md) | A stated quorum in place of a census |
| [what-a-balancer-can-know](what-a-balancer-can-know.md) | What a balancer can know |
| [bridges](bridges.md) | Bridges |
| [members-beyond-a-cut](members-beyond-a-cut.md) | Members beyond a cut |
| [xdp-by-default](xdp-by-default.md) | Where a balancer may use XDP unasked |
| [pools](pools.md) | Several services behind one fleet |
| [the-sidecar](the-sidecar.md) | Another QUIC server as a backend |

## Overload

| Entry | Subject |
|---|---|
| [credit](credit.md) | One credit for all that can wait |
| [overload](overload.md) | What keeps a saturated link saturated |
| [clearing-a-full-link](clearing-a-full-link.md) | Clearing such a link sooner |
| [returns-before-newcomers](returns-before-newcomers.md) | The order of work when a carrier comes back |
| [stalls](stalls.md) | Telling a stall from a queue |
| [updates-on-robbed-machines](updates-on-robbed-machines.md) | Why updates and photos waited for longer than the machines stalled |
| [a-longer-way](a-longer-way.md) | Telling a longer way from a queue |
| [a-balancer-under-a-quota](a-balancer-under-a-quota.md) | A balancer under a CPU quota |
| [worker-overload](worker-overload.md) | A worker that is short of CPU |
| [a-worker-past-capacity](a-worker-past-capacity.md) | A real worker past its capacity |
| [governor](governor.md) | Making photos wait, so that nobody else does |
| [memory-budget](memory-budget.md) | A budget for what sessions hold |
| [budgets](budgets.md) | Charging a peer for all that it makes a node hold or do |
| [balancer-overload](balancer-overload.md) | What a balancer sheds past its capacity |
| [one-governor](one-governor.md) | One governor for a worker, and refusals by age |
| [a-governor-for-balancers](a-governor-for-balancers.md) | A balancer that is short of CPU degrades in proportion |
| [rushes-and-quotas](rushes-and-quotas.md) | Four loops that cost a node its peak, and the acceptance runs for overload |
| [a-phone-that-is-told-a-time](a-phone-that-is-told-a-time.md) | What a refused phone does |

## Libraries and applications

| Entry | Subject |
|---|---|
| [library](library.md) | The shape of the Rust library |
| [way-to-the-fleet](way-to-the-fleet.md) | A client that resolves names and makes its own sockets |
| [a-home-for-each-session](a-home-for-each-session.md) | Keeping a session to the addresses that lead to it, since replaced |
| [regions-of-one-fleet](regions-of-one-fleet.md) | Running two regions as one fleet |
| [phone-bindings](phone-bindings.md) | The library for Kotlin and Swift |
| [named-services](named-services.md) | Named services |
| [phone-packages](phone-packages.md) | Packages for the phones, and sockets to named services |
| [gateways](gateways.md) | HTTP/3 and TCP forwarding |
| [courier-state-machines](courier-state-machines.md) | The courier without I/O |
| [work-across-sessions](work-across-sessions.md) | Carrying pings, updates and photos from one session to the next |
| [a-photo-that-is-never-stored](a-photo-that-is-never-stored.md) | Refused photos, and updates that could be read twice |
| [one-driver-for-each-courier](one-driver-for-each-courier.md) | Whose photos a phone's folder holds |
| [dispatch](dispatch.md) | Finding a driver over NATS |
| [nats-client](nats-client.md) | Why backends have a NATS client of their own |
| [order-of-revocations](order-of-revocations.md) | Keeping the last confirmed revocation in force |
| [updates-without-a-sequence](updates-without-a-sequence.md) | Numbering updates with no clock |
| [a-ping-stays-on-its-phone](a-ping-stays-on-its-phone.md) | A ping stays on its phone until its next owner has it |
| [discovered-streams](discovered-streams.md) | The design that discovered JetStream's streams |
| [events](events.md) | Events stay with their source until a named stream acknowledges them |
| [streams-by-default](streams-by-default.md) | Every kind of event has a stream unless pings opt out, and an old NATS is refused |
| [order-of-pings](order-of-pings.md) | The stream refuses a ping that another has passed, and a living phone repeats it |
| [judging-streams](judging-streams.md) | What a stream's answer is worth |
| [following-the-system](following-the-system.md) | A client follows the system's choice of network |
| [hung-backends](hung-backends.md) | A hung backend's share of requests |
| [leases](leases.md) | Leases, and what `offline` and `revoked` rest on |
| [only-the-app-says-read](only-the-app-says-read.md) | Only the app says that it has something |
| [order-of-photos](order-of-photos.md) | One phone's photos get their receipts in order |
| [revoking-tunnels](revoking-tunnels.md) | A revocation closes the driver's tunnels |
| [items](items.md) | Items |
| [resumed-uploads](resumed-uploads.md) | Resumed uploads |
| [kept-updates](kept-updates.md) | Updates for drivers who are away |
| [a-budget-for-failures](a-budget-for-failures.md) | The loops that kept dispatch down after a fault, and what pays for each now |
| [jwts](jwts.md) | A company's own tokens |
| [the-app-names-its-claim](the-app-names-its-claim.md) | Whose a JWT is, with no coverage |
| [comparing-revocations](comparing-revocations.md) | Comparing two backends' lists of revocations |
| [knowing-who-is-revoked](knowing-who-is-revoked.md) | How a backend once told an outage of the ledger from a cut |
| [one-plain-lease](one-plain-lease.md) | One plain lease decides who may serve |
| [speaking-through-the-lease](speaking-through-the-lease.md) | A backend without NATS speaks through its lease |
| [no-request-follows-a-body](no-request-follows-a-body.md) | No request follows a body |
| [identity-is-chosen](identity-is-chosen.md) | A service's identity is chosen and probed, and bodies are not searched |
| [bridge-beside-http3](bridge-beside-http3.md) | A bridge beside the HTTP/3 gateway, and a drain's two GOAWAYs |
| [one-identity-for-each-update](one-identity-for-each-update.md) | One identity for each update |
| [updates-named-by-their-headers](updates-named-by-their-headers.md) | Why a retry must repeat its headers, and what that deleted |
| [phones-without-a-phone](phones-without-a-phone.md) | Running Android's build and linking iOS's with neither system's tools |
| [one-order-for-items](one-order-for-items.md) | One order for items |
| [who-may-be-served](who-may-be-served.md) | Who may be served |
| [keys-and-time-from-the-ledger](keys-and-time-from-the-ledger.md) | Which keys are valid, and what time it is |
| [withdrawn-token-keys](withdrawn-token-keys.md) | Knowing that a token key was withdrawn |
| [tokens-that-cannot-be-judged](tokens-that-cannot-be-judged.md) | A token whose key is missing, or whose time is disputed |
| [doors](doors.md) | Updates by gRPC, the libraries, and topics |
| [the-depot-after-a-fault](the-depot-after-a-fault.md) | What each fault costs a loaded depot, its loops, and how soon it is back |
| [the-depot-in-one-command](the-depot-in-one-command.md) | Playing and checking dispatch and receipts together |
| [packs-of-pings](packs-of-pings.md) | Saving pings in packs |
| [a-deploy-fails-no-request](a-deploy-fails-no-request.md) | Sending HTTP clients away in a drain |
| [web-clients-on-tcp](web-clients-on-tcp.md) | HTTP/1.1 and HTTP/2 on a bridge's port |
| [latest-values](latest-values.md) | Values that replace an unsent one |
| [core-and-applications](core-and-applications.md) | A core that stands without the courier |
| [why-a-driver-dropped](why-a-driver-dropped.md) | Why a driver's last sessions ended |

## The photo store

| Entry | Subject |
|---|---|
| [ages-and-wrong-clocks](ages-and-wrong-clocks.md) | Deleting by age when a clock is wrong |
| [proving-that-commits-wait](proving-that-commits-wait.md) | Proving that a ledger's commits wait for its standby |
| [whose-trouble](whose-trouble.md) | When a backend sends its phones away, and what a slow store is given |
| [proving-a-shared-store](proving-a-shared-store.md) | How a backend knows that its store is the fleet's |
| [one-photo-without-create-if-absent](one-photo-without-create-if-absent.md) | One photo for each delivery, on Garage |
| [ballots-for-claims](ballots-for-claims.md) | Finishing the choice for writers that died |
| [writing-to-a-folder](writing-to-a-folder.md) | Why our own code writes to folders |
| [ledger-at-scale](ledger-at-scale.md) | The ledger at 8,300 receipts a second, and at five times that |
| [lanes-to-the-ledger](lanes-to-the-ledger.md) | Which requests a busy ledger gets, and how often a backend logs in |
| [one-resolver](one-resolver.md) | One resolver for the servers that a node dials |
| [ledger-rules](ledger-rules.md) | Writing the ledger's rules once |
| [receipts-by-ledger](receipts-by-ledger.md) | A receipt is one write and one commit |
| [writes-in-flight](writes-in-flight.md) | How many photos a backend writes at once |
| [migrating-the-ledger](migrating-the-ledger.md) | Adding tables beside the last release |
| [reading-the-token-cases](reading-the-token-cases.md) | An independent check of the keys and the time |
| [reading-the-store-cases](reading-the-store-cases.md) | An independent check of the migrations, the store and the updates |
| [moving-a-ledger](moving-a-ledger.md) | A ledger moves whole, or not at all |
| [only-the-last-release](only-the-last-release.md) | Running beside the last release only, and opening the data of all |
| [refusing-older-nodes](refusing-older-nodes.md) | Leaving out and naming nodes that are older than the last release |
| [proof-after-the-write](proof-after-the-write.md) | Proof after the write |
| [commands-prove-their-writes](commands-prove-their-writes.md) | How `import` lost photos, and what `check` now tries |
| [reconciling-copies](reconciling-copies.md) | Unknown is neither equal nor different, and erased stays erased |
| [time-in-a-key](time-in-a-key.md) | A photo's key says when it was written |
| [shared-receipts](shared-receipts.md) | Receipts that share their proofs and statements |

## Speed

| Entry | Subject |
|---|---|
| [backend-cost](backend-cost.md) | What a backend's packets cost |
| [cold-sessions](cold-sessions.md) | Loading a session that is not in the cache |
| [bundles](bundles.md) | Bundles in the tunnel |
| [fewer-workers](fewer-workers.md) | How many workers a backend uses |
| [keeping-step](keeping-step.md) | Waking in step, and what else was tried for fewer cores |
| [distance-to-the-floor](distance-to-the-floor.md) | How far each cost is from its floor |
| [figures-before-credit](figures-before-credit.md) | Figures from before credit and bundles |
| [fewer-cores](fewer-cores.md) | What a whole fleet costs, and ways past the socket |
| [balancer-packet-path](balancer-packet-path.md) | How packets get in and out of a balancer |
| [balancer-rig](balancer-rig.md) | Measuring balancers without a network card |
| [one-machine](one-machine.md) | Two million phones on one machine |
| [the-small-path](the-small-path.md) | What a light worker pays for |
| [where-the-time-goes](where-the-time-goes.md) | The whole job at full size, beside its limits |

## Testing

| Entry | Subject |
|---|---|
| [a-ci-in-stages](a-ci-in-stages.md) | Keeping timed checks off a busy machine, and each full run |
| [reading-the-mended-checks](reading-the-mended-checks.md) | An independent reading of the tests that were mended for rare failures |
| [narrowed-promises](narrowed-promises.md) | Which promises are narrower than they were, and whether each is a bug |
| [simulated-world](simulated-world.md) | Phones, NATs and attackers for both engines |
| [real-engine](real-engine.md) | Millions of addresses, and many machines |
| [a-starved-simulator](a-starved-simulator.md) | A simulator that is short of CPU |
| [judging-from-outside](judging-from-outside.md) | Checkers that see only the wire |
| [waits-under-failure](waits-under-failure.md) | Timing what a driver feels when a node fails |
| [faults-that-seeds-found](faults-that-seeds-found.md) | What random scenarios found |
| [what-the-checks-excuse](what-the-checks-excuse.md) | Each allowance of the checkers, and why it stands |
| [a-quicker-ci](a-quicker-ci.md) | Where CI's minutes go |
| [limits-and-promises](limits-and-promises.md) | Each stated limit, judged against the promises |
| [audit](audit.md) | The audit that was written from the manual, and its findings |
| [one-rig](one-rig.md) | One rig for real processes |
| [recording-the-ledger](recording-the-ledger.md) | What the recorder and the audit found in the design with a ledger |
| [checking-the-promises-of-0.3](checking-the-promises-of-0.3.md) | Checking the promises of 0.3 from outside |
| [the-fourth-record](the-fourth-record.md) | The fourth independent record, and the promises that it did not check |
| [the-last-record](the-last-record.md) | The independent record at the round's end, and what it left unexplained |
| [following-the-operators-procedures](following-the-operators-procedures.md) | An independent test of upgrades, backups, restores and moves |
| [guarantees-that-vanished](guarantees-that-vanished.md) | Guarantees that had vanished from the manual, and their tests |
| [cases-for-the-open-bugs](cases-for-the-open-bugs.md) | Cases for the open bugs of the fleet, paths and overload |
| [reading-the-dispatch-cases](reading-the-dispatch-cases.md) | An independent reading of the tests of events and leases, and two limits of the pings' order |
| [reading-the-region-cases](reading-the-region-cases.md) | An independent reading of the region cases, with mixed fleets and the steps for joining two |
| [reading-the-gateway-and-limit-cases](reading-the-gateway-and-limit-cases.md) | An independent reading of the cases of gateways, old releases and limits, and a verdict that outlived its key |
| [reading-the-loosened-checks](reading-the-loosened-checks.md) | Reading the loosened checks, and playing the outside ones in CI |
| [failing-seeds](failing-seeds.md) | Why one random scenario in 2,500 broke a promise |
| [two-hundred-thousand-fresh-seeds](two-hundred-thousand-fresh-seeds.md) | The last sweep, and the causes of its four failures |
| [simulated-networks](simulated-networks.md) | Simulating fades, firewalls and TCP |
| [reading-the-checks-of-watches-and-overload](reading-the-checks-of-watches-and-overload.md) | A second reading of the tests that watches and the governor changed |
| [reading-the-checks-of-pools-and-governors](reading-the-checks-of-pools-and-governors.md) | The same for pools, web clients and the balancers' governor |
| [a-control-for-the-machines](a-control-for-the-machines.md) | Telling the machines' delay from the product's |
| [a-cause-for-each-late-update](a-cause-for-each-late-update.md) | Splitting an update's wait by hop and cause, and which breaches probes excuse |
| [updates-behind-a-real-nat](updates-behind-a-real-nat.md) | The real client behind a NAT that rebinds, with one public address or several |
| [flaky-checks](flaky-checks.md) | Flaky checks, and how they were found |
| [reading-the-last-changes](reading-the-last-changes.md) | Whether each changed check is as strict, and what a second reader found in the last code |
| [reading-the-checks-of-recovery](reading-the-checks-of-recovery.md) | A second reading of the checks of overload and the store, with faults planted under stalls and loss |
| [guides-and-a-new-user](guides-and-a-new-user.md) | Three guides, the demo, and a new user's trials |
| [rewriting-the-manual](rewriting-the-manual.md) | Rewriting the manual |
| [the-last-open-bugs](the-last-open-bugs.md) | The last open bugs |
| [the-record-of-0.4](the-record-of-0.4.md) | The record of 0.4 |

## Past runs

| Entry | Subject |
|---|---|
| [cost-of-correctness](cost-of-correctness.md) | What the fixes after release 0.2.0 cost |
| [baseline](baseline.md) | The first commit that did the whole job |
| [fault-runs](fault-runs.md) | Earlier runs of the fleet's fault scenarios |
| [scale-runs](scale-runs.md) | Every run at scale |
| [two-million-with-failures](two-million-with-failures.md) | Runs at scale with photos and failed nodes |
| [losing-a-zone](losing-a-zone.md) | Losing a zone of the largest fleet |
| [depot-at-scale](depot-at-scale.md) | Receipts, updates and pings at the target, on many machines |
| [the-unlisted-photos](the-unlisted-photos.md) | Why that run listed fewer photos than it had events |
| [the-whole-target](the-whole-target.md) | Two million phones with all their photos and default settings |
| [two-million-with-the-governor](two-million-with-the-governor.md) | The whole target carried, and the collapse after the loss of a third, with its three mends |
| [the-tail-on-many-machines](the-tail-on-many-machines.md) | Where late updates wait at a quarter, a half and the whole of the target |
| [figures-before-the-proof](figures-before-the-proof.md) | The figures of 0.2.0 and c18dcb62, and the first ones of 0.3 |
| [figures-of-0.1](figures-of-0.1) | Release 0.1's pages of results, with their methods |
| [costs-of-the-bug-round](costs-of-the-bug-round.md) | Costs of the bug round |
| [measuring-the-bug-round](measuring-the-bug-round.md) | The gateways and the store, before and after those fixes |
| [changes-in-detail](changes-in-detail.md) | The releases' changes in detail |
| [figures-before-0.4](figures-before-0.4.md) | Figures before 0.4 |
| [release-0.4-figures](release-0.4-figures.md) | The figures of release 0.4 |

## Attachments

The entries above refer to [a chart of handovers](handovers.svg), and to these patches:

- [a-cold-standby](a-cold-standby.patch)
- [a-worker-past-capacity](a-worker-past-capacity.patch)
- [connect-speaks-early](connect-speaks-early.patch)
- [copy-by-the-standbys-clock](copy-by-the-standbys-clock.patch)
- [credit-in-parts](credit-in-parts.patch)
- [departures](departures.patch)
- [excused-bursts](excused-bursts.patch)
- [fewer-bytes-on-slow-links](fewer-bytes-on-slow-links.patch)
- [latest-round-trip-for-downloads](latest-round-trip-for-downloads.patch)
- [lazy-links](lazy-links.patch)
- [leaving-a-poor-path](leaving-a-poor-path.patch)
- [old-shedder-on-the-virtual-clock](old-shedder-on-the-virtual-clock.patch)
- [paced-returns](paced-returns.patch)
- [port-checks](port-checks.patch)
- [room-for-notices](room-for-notices.patch)
- [sha2-in-the-handshake](sha2-in-the-handshake.patch)
- [sidecar-gathering](sidecar-gathering.patch)
- [spent-quota-sheds-watches](spent-quota-sheds-watches.patch)
- [warming-the-mailbox](warming-the-mailbox.patch)
- [writing-to-a-folder](writing-to-a-folder.patch)
- [the-record-of-0.4](the-record-of-0.4.patch)
