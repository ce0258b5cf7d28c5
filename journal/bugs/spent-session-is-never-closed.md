# A silent session with no ID left was never closed

The recorder found a session that neither worked nor closed for 86 s, beside a second one that was answered throughout (P2).

A check counted against a silent session only if it left by the newer session's port, and that takes an ID. With none left, the only end was a move's own 10 s of waiting for an ID, and each move began that again.
A session with no spare ID now counts checks on its own port. `a_silent_session_with_no_id_left_is_closed_though_the_phone_keeps_moving` fails without that.
