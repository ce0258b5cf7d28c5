# A dial through a bridge fails if its handshake is lost behind the bridge

Status: open

**Found by** a model's test of pools' bridges.

**How it shows.** UDP is blocked, and for a second large datagrams are lost between the balancer and the backend. `homing connect` resets its connection after 10 s. With UDP the same loss costs 1.4 s.

**Cause.** The planner never repeats a handshake on TCP (`planner/dial.rs`), since TCP repeats for itself. That holds only as far as the bridge. Repeating it each second should mend it, and has not been tried.

**Test.** The expected failure of this name.
