# What a balancer can know

## The problem

An independent test found that [the stated quorum](quorum.md) had made the fleet worse than c18dcb62 in four corners, and that four tests had been loosened to let it pass.
Several older bugs were filed as impossible. In each, two runs look alike to one balancer. The question was whether some other node can tell them apart.

## The rules

| Trouble | Options | Chosen |
|---|---|---|
| A relay had one hop, so a ready balancer dropped packets. | Stand aside; count hops in the tunnel's header; let a relay add its own relay to a probe's path | The last. It routes where the first only gives up, and leaves the kernel's header alone. A path names no node twice, so relays cannot keep each other believing in a lost worker. A probe has room for nine relays. |
| A lone balancer believed no closed port. | Need no witness; trust that a balancer with a closed port is dead; ask the backend beforehand | The last. The first two end sessions that another balancer serves. Each heartbeat says whether another balancer answers, which costs one byte. If none did, a worker that is silent to this one is silent to all. |
| A quorum that was cut from every backend reset living sessions. | Count no silence without a backend; send only doubts; count it only while they miss no balancer or outnumber what they miss | The last, which is as strong as c18dcb62 both ways. The first gives no close when a small fleet's only backend vanishes. The second ends the sessions of phones that have no other balancer. This count can only hold a reset back, so it needs no disk and no command. |
| Balancers that restarted in turn never counted 12 s each. | Pass counts to newcomers; let one count be enough | One count, made in quorum throughout. The others must have looked for 1 s. A quorum that is lowered counts from when the balancers that are heard last changed. |
| A slow router preferred dead balancers. | Give the simulator a router with no grades; delay the state; delay only what the router is told | The last. The first mends no real router, and the second hides a lost quorum from the operator. The delay is 10.3 s. At 12 s, a cut whose sides got different grades would end sessions. |
| A firewall refused every reply. | Judge by refused replies; test all the time; test when all replies are refused | The last. Anyone can forge an address that is refused, and a stateful firewall may pass replies but no test. For the same reason the verdict lapses after 60 s, and is then made again in half a second. |
| A dead backend's late heartbeats put off its verdict. | Shorten the wait; count it from when they were sent | From when they were sent. The quickest earlier heartbeat bounds the difference between the clocks. A delay of 600 ms now gives a verdict at 840 ms. |
| Repeated junk used up the search for a lost epoch. | A larger ration always, or while there is time | While there is time. No rule tells such junk from phones, so this only moves the limit, from 1,000 IDs a second to 10,000. |

The third rule has a price. If every backend and some balancers vanish at once, the rest may give no close until a backend answers. Phones have nowhere to go until then.

Three smaller changes restored the loosened tests. Silence is 11.5 s, so that its ballot ends within 12 s. A new worker does not wait for a seed that a quorum does not hear.
A verdict's steps run when they are due, and not at the next tick of 50 ms.

## Wrong guesses

- That a late witness's own round trip bounds the worker's last chance. When a firewall goes, the witness can answer in no time, just before the worker does.
- That a balancer which restarts inside the cut can count the backends that it misses. It knows only those whose phones come to it, and two dense seeds of 30,000 reset living sessions. It now counts only if it misses no balancer, and the others tell it of one that they miss.
- That every unheard seed is missed. A balancer that restarts has forgotten its goodbye, and one plain seed of 20,000 got no close. A port that has only ever been found closed now counts as a goodbye for this rule.
- That a balancer which has reached one backend may doubt the rest. After its own cut it hears them over 200 ms, and one dense seed had a late move. It now waits 500 ms.

## What no node can know

- **A link was cut a moment ago** (`cut-link-loses-packets`). Until an answer is overdue, both ends have seen just what a sound link shows. To lose nothing, every packet would have to go two ways.
- **Replies are lost beyond the machine** (`mute-uplink-stays-ready`). Every node sees what it would if those phones had stopped listening, so a rule that acted on it would let any client take balancers out of service.
  An echo from outside does not help, since it comes back to the shared address, which leads to any balancer and never to one that has stood aside. The router can see it, by BFD.
