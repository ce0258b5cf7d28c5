# Pools

## The problem

A fleet had one pool. With two HTTP/3 backends and two forwarding ones, 69 of 120 handshakes were refused, since any backend could get any first packet. So each service needed its own balancers.

## What was built

A backend names its addresses in its heartbeat. A balancer keeps one placement for each named address, and one for all the rest. Only a first packet looks at its address, so a session's packets,
the kernel's path and P4 are as they were, and a session may move to any address or family.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What names a pool? | The server's name or the ALPN would let pools share an address. But the balancer would have to decrypt Initials, and join a hello that spans several, which is state. | The address |
| Whom does a backend with no list serve? | "Only the addresses that nobody names" would let a second service join with no change to the first. But a pool that lost its last backend would fall to another service, and the first backend to be given its list would take every new session. | All |
| Among whom are shares counted, when lists overlap? | Among those with the same list, a cordoned backend that is alone in its list never empties. Among those with any address in common, a backend sends sessions to a place that they cannot reach, for ever. | Among those that serve all of its addresses |
| Is a balancer unready when one pool is empty? | The router would then drop it for every pool, and every balancer would do the same. | No. `/ready?serves=` asks about one address. |
| How does a balancer know a bridge's pool? | The tunnel header's public address holds the bridge's own socket. Its only idle field is the epoch, which an old balancer would adopt. A table by IP address fails for two bridges on a machine. | The bridge's heartbeat lists its ports and its address. |

**Offers go by pool.** A balancer passes new sessions to one that hears a better worker. One that starts while it is cut from a whole pool does not even know that the address is a pool's, so offers
carry addresses and not hashes. They are a message of their own, in pages, because a heartbeat had room for about ten. A fleet with no pools sends none, and its backends' heartbeats grow by one byte.

**Balancers of cf46680e.** I first meant to tell operators to upgrade the balancers first. But an old balancer already passes sessions to a peer whose offer is better. So a backend that names addresses
calls its workers full, in the fields that an old balancer reads, and gives the truth after them. The old balancer then relays each first packet, with its address, to a new one. That needs no negotiation.
The case `pools-behind-the-last-releases-balancer` runs the real release.

**The worker checks too.** If no new balancer is there, an old one falls back on the "full" workers of any pool. Two HTTP/3 services with one certificate would then answer each other's requests.
So a worker drops a first packet for an address that it does not serve. It does not refuse it, since after a stale view the repeat finds the right pool. It cannot check a bridged packet.

**`homing sessions`** failed in a fleet that had a sidecar, which takes no questions. It now leaves out such a backend if no answering one shares an address with it.

## Checks

`scenarios/deterministic/pools.toml` has three pools and three bridges, cuts one balancer from a whole pool, wipes that balancer, and kills and drains backends. 41 of 41 seeds kept every promise.
With bridges all sent to one pool, it showed 22 violations. Removing the worker's check, the "full" heartbeats, peers' addresses or the rule for shares failed five of the fleet's nine tests of pools.

## Cost

The time to build one view of 1,024 workers, in the tests' profile on a busy machine. Each figure is the least of 30.

| Named addresses | All workers name one | Half of them name none |
|--:|--:|--:|
| 0 | 0.36 ms | |
| 2 | 0.38 ms | 0.67 ms |
| 16 | 0.41 ms | 2.3 ms |
| 256 | 2.3 ms | 32 ms |

Placing a first packet took 2.2 µs with none and with 16. A worker that names no address is placed again in every pool, so the gap between views now follows the workers placed, and not those known.
In the last cell that gap is 0.5 s, by which a reset can be late. A fleet with so many pools should have every backend name its addresses.
My first limit was 1,024 addresses. Matching addresses with lists is quadratic, so it became 256.

## What is left

- Pools share the fleet's secret, its keys and its balancers' capacity. Keys for each pool would make them a barrier between tenants.
- A balancer listens on one port, and a bridge stands for one address.
- The Helm chart has one group of backends.
