# A thread that stood still after a close never sent it

Status: fixed

Repeating `no_stream_of_garbage_causes_a_panic` under `rig/shake --busy --freeze 800 --gap 10` found it. In 9 runs of 18, quinn waited for the answer to one small request until the test gave up.
It had finished its handshake and sent 20 pings, and had heard neither a close nor a reset.

**Cause.** A closed session lingers for three probe timeouts, which on a short path is under 100 ms, and then sends nothing more. That time counted from the call, and a driver looks at its timers before it sends.
So if its thread stood still in between, the session ended with its close unsent. That held for clients and servers alike, and for a session that a full worker had deferred.
The peer went on waiting, or got a reset in place of the code and the reason.

**Fix.** A session is not drained until its close has had one turn to be sent. The time that it lingers is otherwise the same, and a close that has no path still ends on time. It costs one flag in a closed session.

**Tests.** `a_close_is_sent_though_its_driver_stands_still_for_longer_than_it_would_linger` closes from either end on the virtual clock, and `a_close_is_sent_though_its_thread_stands_still_just_after_it` does so on real sockets.

**What misled.** Ten other tests on sockets ran out of time in the same pass, only because their threads were frozen for nearly all of it, and this one looked like one more. But its wait was for a single packet. With fewer freezes it passed, as they did.
