# One move ends a living session if the new network's resolver names the other region

**Found by** the independent test of the core.

**Kind:** a living session ends. **It takes** plain use of two regions. The independent test of the operator's tools found it too, as `move_to_a_network_of_another_region_ends_the_session`.

**Promise.** P8, and P9's "survives any number of moves". docs/deployment.md says "Send each phone to its nearest region by DNS".

**Steps.** Wi-Fi's resolver gives the east, and the carrier's the west. The phone walks off Wi-Fi. Both regions are well and in reach.

**Got.** After 12 s the session ended as `Superseded`, which tells the app that its backend is gone.

**How often.** Every run. The control is quiet.

**Cause.** A lookup replaces a path's addresses whole (crates/homing/src/client/addresses.rs:59), and `is_misled` (client/paths.rs:358) then restarts the path, although its first packets had gone to the right address.

**Fixed.** A session's first port on a path goes to an address at which it has been heard, and no lookup takes that away. See [the design](../a-home-for-each-session.md). The case of this name shows it.
