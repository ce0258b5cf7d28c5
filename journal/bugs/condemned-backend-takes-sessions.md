# A backend that had been declared dead took new sessions, and they ended with the rest

Status: fixed

The simulator found it (plain seed 56009227), and its checker then excused it. One incarnation covered both old sessions and new, and the verdict ended them all.

After 11 s with no answer, a worker starts a new incarnation before it lets a handshake in (`worker/lives.rs`). Its heartbeats ask about the incarnations that it left, until no session
uses them. A verdict on one ends only the sessions that began under it. The excuse is gone.

The first version counted any balancer's answer. The wider random scenarios then found a worker that was answered all through a partition by the balancer on its own side (seed 3245). Only a balancer that
is in touch with the fleet counts.

Refusing sessions until an answer came was rejected: a fleet that lost only its heartbeats would take no session at all.

`a_worker_that_has_yet_to_hear_of_its_death_loses_only_its_older_sessions` and `a_verdict_reached_across_a_cut_ends_no_session_that_began_after_the_cut` fail without the fix.

Each new incarnation renews the sessions' IDs, as a rotation does, and makes older IDs a little slower to recognise. A worker therefore starts at most eight before it is answered, and one more at the answer.
