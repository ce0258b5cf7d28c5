# With `balancer.shared`, a restarted balancer takes all the traffic

Status: open

The independent test of the fleet found it. Of 300 datagrams, three balancers got about 100 each before the restart, and one got all 300 after it.
When that one was paused, none of 30 phones was served.

**Cause.** `set_ready` (`homing-balancer/src/sockets.rs`) binds fresh sockets while the old, connected ones are still bound. As we read Linux from
6.13 on, they then form a second `SO_REUSEPORT` group, which gets every packet. The case may pass on an older kernel.

**A fix to try.** Close the sockets that stepped aside before binding the fresh ones.

**Test.** `faults/run shared-restart-takes-all` shows it.
