# A move onto a path of about 500 ms is sometimes late, with no loss

Status: fixed

The independent reading of the checks found it, in plain seeds 710005163, 710024401, 710028178 and 750020108, and dense 700005908 and 740005605. The backend sends data on the new path 200 ms or more
after P8's bound, in about one seed of 20,000. The code before e1afccb broke P8 in none of the 40,000 plain seeds from 710000000, and the code after it in three.

**Cause.** In the three seeds that were traced, the client tried its earlier network two waits after a hard move, before the slow path could answer, and went back to it. The move then had to be made again.

**Fix.** A path that has never answered has 900 ms before earlier networks are tried. All six seeds pass.

**Test.** `a_hard_move_to_a_slow_path_does_not_go_back_to_the_earlier_one` in homing-quic.

**Cost.** After a hard move onto a dead network, an earlier one that is not the standby is tried after about 1.2 s, in place of 260 ms.
