# After a dead zone and a move, a few connections still wait long for a paused balancer

Status: open

The independent test of the clients' fixes found it. It is what remains of [an earlier bug](dead-zone-then-move-strands-session.md).
One of two balancers was paused, Wi-Fi was dead for 6 s, and `homing connect` then moved 16 connections to cellular.
In 2 of 11 runs one connection had no echo after 25 s, and the slowest took over 2 s in 7 of the others. Without the dead zone, the slowest in 6 runs took 1.0 s. The machine was heavily loaded.

**Likely cause.** This comes from reading the code, and has not been confirmed. After a soft move the dead Wi-Fi stays in `Choice::for_dials`, and the second session's race changes path every 350 ms.
So only about five of its eight quick handshakes use cellular. Later races are not quick. They try few ports, take turns with the dead path, and back off.

**Fix.** None has been tried. The next step is to give the chosen path all eight ports while the dialer seeks one, and to keep the second and third races quick.

**Test.** There is none yet. With real balancers it depends on which ports are drawn, and shows in about one run of five.
