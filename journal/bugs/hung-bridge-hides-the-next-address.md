# If the bridges' own name lists two and the first hangs, phones never try the second

**Found by** the independent test of the core.

**Kind:** hang. **It takes** `Destination::set_bridge` with a name of several addresses, and one paused bridge.

**Promise.** A session continues by TCP where UDP fails, and nodes may pause. "A bridge has no session's keys, so its death costs only a move" (docs/bridges.md). The manual's own recipe has a TCP load balancer, which hides this.

**Steps.** UDP leads nowhere. `bridges.test` lists two ready bridges. The first gets SIGSTOP.

**Got.** The open session had no echo in 35 s, and a new phone's dial timed out. If the bridge is killed, both work at once. With the bridges at the fleet's own name, UDP's tries rotate the list: the session then recovered in 1.3 s, and a dial took 4.8 s.

**How often.** Every run. The control is quiet.

**Cause.** `secure` races only the TCP connects (crates/homing/src/client/tcp/opening.rs:191), and a hung process's kernel still accepts. Each attempt looks the name up afresh (:136) and so starts at the same address. Nothing remembers that it failed.

**Elsewhere.** Not run: a first address whose bridge is cut from its balancers, or belongs to a lost region; a proxy with several addresses.

**Fixed.** The race now covers a proxy's tunnel and TLS. An address that has accepted holds the others back for 2 s, so a slow link does not pay for several handshakes. Rotating after a failure was rejected, since one gap in coverage would then send a session to another region. The case of this name shows it.
