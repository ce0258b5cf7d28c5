# With two regions, a move to a network whose DNS names the other region ends the session

**Found by** the independent test of the operator's tools.

**Kind:** a living session ends. **It takes** plain use, with two regions.

The promise, P8: a handover keeps the session, and data flows within one round trip + 200 ms. docs/deployment.md: "Send each phone to its nearest region by DNS."

Steps: Wi-Fi's resolver names the east, and cellular's the west. Both regions can be reached from both, at 50 ms. DNS answers in 5 ms. A phone with a session in the east loses Wi-Fi, and switches to cellular.

Expected: the same session, and a ping in 0.1 s, as in the control. Got: the path is `Unresponsive`, a new session opens in the west, the old one is closed, and the ping takes 1.06 s. With the library's probe, in two earlier runs, an open session failed after 12 s with "the session's backend stayed silent". If the lookup ends before the first packet leaves, the move works.

It showed in 5 of 5 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: the first packet rightly goes east, and `tried` forgets which address had answered (crates/homing/src/client/addresses.rs:44). The lookup then ends before the reply, so `is_misled` (paths.rs:358) starts the path afresh, with only the west's address.

**Fixed.** A session's first port on a path goes to an address at which it has been heard, and no lookup takes that away. See [the design](../a-home-for-each-session.md). The case of this name shows it.
