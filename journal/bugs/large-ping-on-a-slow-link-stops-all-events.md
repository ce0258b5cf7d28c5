# On a very slow link to NATS, one driver's large ping stops every driver's pings for as long as the link is slow

**Found by** the independent test of the connectors.

**Kind:** hang. **It takes** a severe fault.

**Promise.** Promises hold while NATS is slow. One driver's stuck event holds up no other's.

**Steps and result.** The link carries 100 kbit/s. One ping of 65,000 bytes needs 6 s. Another driver's ping is not sent in 40 s, and the backend dials 11 times. The same bytes in 65 pings pass.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** The client's PING waits behind its own message, and it hangs up after 2.1 s although bytes are leaving (crates/homing-dispatch/src/nats/pump.rs:167). Each new connection starts with the same ping. The allowance cannot split a message.

**Limits and variations.** At 200 kbit/s it passed.

**Fix.** Once a connection has fallen silent behind a large message, the client waits 12 s behind such messages, until one passes promptly. The kernel's count of acknowledged bytes was not used, since a hung server's kernel acknowledges too.

**Cost.** One redial. A link that cannot carry a message within the server's own limit for pings still cannot carry it.

**Test.** `faults/run large-ping-on-a-slow-link-stops-all-events`.
