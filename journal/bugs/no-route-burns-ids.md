# Having no route cost an ID, so ten Wi-Fi drops in a dead zone ended a session

Status: fixed

The independent test of the clients found it with `homing connect`, whose connections were reset with "no connection ID is left for a new path".

**Cause.** `homing connect` takes the lack of a route for a new path, and the session spent an ID on it, though no packet could leave.

**Fix.** The library tells the dialer when no port of a path has had a socket. Nobody has seen that path's IDs, so they become spares again when it is left.
That also covers an app's network whose `socket` fails. It costs nothing.

**What was rejected.** `homing connect` could have had no path while it has no route. But that path is what looks for the fleet's NAT64 address, and what gives new connections their error.

**Test.** `paths_that_no_packet_could_leave_by_cost_no_ids` in `homing`.
