# After a stall, a standby keeps probing the other region, so an update takes 10 s when Wi-Fi dies

**Found by** the independent test of the core.

**Kind:** late update. **It takes** a name that lists two regions, and a stall of cellular.

**Promise.** P12: with one sound path an update arrives within 3 RTT + 200 ms, here 0.38 s.

**Steps.** A warm standby is 3 s late for 7 s. It has been sound for 3 s when Wi-Fi dies and an update is sent.

**Got.** 9.7 s. After the stall, all of the standby's datagrams went to the other region. With one region in the name, 0.14 s. In a sweep with two regions, 10 of 1,588 such updates were late, by up to 8 s.

**How often.** Every run. The control is quiet.

**Cause.** Each new port takes the name's next address (crates/homing/src/client/addresses.rs:44), whichever region the session is in. An unanswered standby changes port five times and then keeps the last for 16 tries (crates/homing-quic/src/paths/client/leg.rs:20, :138).

**Fixed.** While the session is answered on another path, its standby's new ports keep to the session's address. See [the design](../a-home-for-each-session.md). The case of this name shows it.
