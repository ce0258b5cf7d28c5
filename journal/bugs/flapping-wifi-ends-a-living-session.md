# A Wi-Fi that flapped during a gap in coverage ended living sessions

**Found by** the independent test of sessions and bridges.

**How it showed.** Thirty `homing connect` shared a link that carried nothing for 29 s and went down 15 times. In 4 runs of 6, a few ended with `OutOfIds` or `Superseded`, against P3 and P9.

**Causes.** A session keeps its last ID for a port that a handshake finds. It lost that ID in two ways.

- Only `assign_ids` and `check_by` knew the rule. A replaced socket, a closed TCP port and a waking standby took the ID without asking, and a move and a standby could take the last two at once.
- The port may be found on another path than the chosen one, as when a route returns 50 ms before `homing connect` notices it. The session then counted as out of IDs, and dropped that very port, even once it had answered.
  Its challenge there was bare, so the answer brought no IDs. If it had fallen back to the standby path and that was then lost, it had no path at all, and hung.

**Fix.** `Leg::acquire_id` is the one place where a leg takes an ID, and each caller says how many to leave. A silent session keeps its further ports, and one with no other way runs on the found port.
A challenge on the standby path asks for IDs when they are short. A session with no leg goes back to the chosen path.

**What failed.** The first cause came from reading the code. With only that mended, the case failed in 4 runs of 5. A print of the legs at each change showed the second.

**Tests.** `no_series_of_dead_paths_spends_the_last_id`, `the_last_id_may_go_to_a_port_that_is_found_on_the_standby_path`, and the case of this name. Only the case covers the bare challenge and the session with no leg.

**Cost.** A session that is down to its last ID waits for a handshake after a socket is replaced.

**What is left.** A found port that dies before it answers still spends the last ID. The finder's variation with two links and a gap of 118 s was not run again.
