# A phone gives up a living session when its balancer is cut off with another backend

Status: fixed

**Since the redesign.** A balancer now grades itself from what it reaches, and the router prefers one that hears a quorum ([why](../quorum.md)). Our client also tries all its other ports before it closes a session. What follows describes the design before it.

The simulator found it at dense seed 1100026603, which is one of 100,000. One of two balancers was cut off with one of five backends, and [stayed ready](partition-signal-missed.md). The other was paused, and later cut off too.
A session on a backend that ran throughout ended after about 15 s of silence, against P3.

**Cause.** No balancer gave a verdict, and no reset was sent. The phone closed the session itself with `Superseded`, which the simulator reports as `Reset`.
It had opened a second session on the backend beside the cut-off balancer. That one was answered by a port on which the first was not, which the phone takes for proof that the first one's backend is gone (`homing-quic/src/dialer/vigil.rs`).
The proof rests on P4, which such a balancer does not keep. The application gets a typed error, and a photo that was under way starts again on the second session.

**Fix.** None has been tried. The phone sees just what it would see if the backend had vanished, and P2 then asks for a close within 15 s.
Challenges by further ports could find another balancer, but only while one serves.

**Test.** `faults/run cut-off-balancer-supersedes-a-session` shows it. Three or four of its eight phones lose their sessions, on each of four seeds.
