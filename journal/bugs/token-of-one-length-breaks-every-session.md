# A phone on a slow link loses every session at once if a kept update waits and its JWT has about 988 to 1,002 bytes

**Found by** the independent test of the whole site.

**Kind:** crash or hang. **It takes** plain use.

**Promise.** docs/courier.md: an app can give a JWT "of up to 8,192 bytes". docs/promises.md: `kept` means that the update "goes to the driver's phone".

**Steps.** Keep one update for each of 25 drivers. Each then connects with our client at 128 kbit/s, with a valid JWT of 950 to 1,238 bytes. Nothing fails.

**Expected:** each gets its update. **Got:** the phone whose token has 998 bytes closes each session as `Malformed` within 15 ms, about 20 times in 40 s. In four runs of five it never got the update. Such phones' photos got no receipt in 50 s.

**How often.** 5 of 5. With shorter tokens, 0 of 3. Lengths of 2,148 and 2,160 fail too. At 500 kbit/s, phones lost up to 22 sessions first. At 1 Mbit/s none did.

**Cause.** Paths are in crates/homing-courier/src. At those lengths a packet ends after the hello and before the origin message is whole. The backend lists the driver at the hello (server/task.rs:147), and its mailbox is read before the next packet comes. With no origin yet, `send_update` (protocol/backend.rs:398) omits the update's ID. Our client takes that for a broken protocol (protocol/phone/mod.rs:369). The update stays kept, so the next session meets the same.

**Elsewhere.** A plain update that is pushed on `arrived` should do it too. Such a session's `Visit` also lacks its origin for good, so it is ranked by the backends' clocks.

**Fix.** A driver whose origin has begun arrives once that is whole. If a packet ends exactly with the hello, the backend cannot tell this phone from one that sends no origin. So until another message comes, it sends each update's ID, and skips the answer if there is one. A flag in the hello would not have mended released apps.

**Tests.** The case of this name, and `an_update_has_its_id_wherever_a_packet_ends_in_the_greeting`, which splits the greeting at every byte.

**Cost.** At that one length, an update that comes between the two packets is answered `unknown`, and the session is ranked by the backends' clocks.
