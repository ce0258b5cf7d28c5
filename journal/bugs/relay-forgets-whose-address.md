# With different public addresses, replies to a mute balancer's phones are lost after another restarts

Status: open

The simulator found it once it gave balancers their own addresses, in dense seeds 700013595, 720003491 and 720017307. One balancer forwards and exchanges no heartbeats. The other restarts. Packets then go
unanswered for seconds through a ready balancer, which breaks P4. A fleet with one public address is not affected.

**Cause.** By reading: a relay passes a reply back to the balancer that has its address, but learns whose address it is only from heartbeats (`homing-fleet/src/balancer/way_out.rs`).
One that has restarted has had none from the mute balancer, so the reply cannot leave from the right address.

**Not tried.** A relay could learn the address from the packets that it relays.

**Test.** `faults/run relay-forgets-whose-address` shows it on the virtual clock.
