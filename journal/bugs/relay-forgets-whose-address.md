# With different public addresses, replies to a mute balancer's phones are lost after another restarts

Status: fixed

The simulator found it once it gave balancers their own addresses, in dense seeds 700013595, 720003491 and 720017307. One balancer forwarded and exchanged no heartbeats. The other restarted. Packets then went
unanswered for seconds through a ready balancer, which breaks P4. A fleet with one public address was not affected.

**Cause.** A relay passes a reply back to the balancer that has its address, but learnt whose address it was only from heartbeats (`homing-fleet/src/balancer/way_out.rs`).
One that had restarted had had none from the mute balancer, so the reply could not leave from the right address.

**Fix.** A relay also learns it from the packets that it relays, for up to 256 addresses and ten minutes. A heartbeat's word wins, since the source of a packet is not authenticated.

**Tests.** `faults/run relay-forgets-whose-address`, and `a_relay_learns_whose_address_it_is_from_the_packets_that_it_relays` in homing-fleet.

**Cost.** A relayed packet takes one more lookup. The replies of the first 200 ms may still be lost, and are sent again.
