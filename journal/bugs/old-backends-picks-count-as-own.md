# Sequences that a backend of release 0.2 had picked turned off renumbering

Status: fixed

The independent test of [the phone's vote](renumbering-supersedes-own-sequences.md) found it. A backend of release 0.2 numbered 20 updates with its clock ahead. After its upgrade, the next 20 were `superseded`.

**Cause.** Only picked sequences were marked, and release 0.2 marks none, so all of its counted as the sender's own.

**Fix.** Dispatch marks both kinds, on the wire and in the phone's log. An update without a mark counts for neither side, and a sender with no marked update may be passed.

**Test.** `updates_from_a_backend_of_release_0_2_count_for_neither_side`.

**Cost.** One byte in an update with the sender's own sequence too. If the first update after an upgrade lacks a sequence, it may overtake the sender's own, since nothing yet shows that it gives any.
