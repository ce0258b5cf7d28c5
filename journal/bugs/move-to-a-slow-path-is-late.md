# A move onto a path of about 500 ms is sometimes late, with no loss

Status: open

The independent reading of the checks found it, in plain seeds 710005163, 710024401, 710028178 and 750020108, and dense 700005908 and 740005605. The backend sends data on the new path 200 ms or more
after P8's bound, in about one seed of 20,000. The code before e1afccb broke P8 in none of the 40,000 plain seeds from 710000000, and the code after it in three.

**Cause.** Only dense 700005908 was traced. The client tried its earlier, quick network 260 ms after the move, and went back to it. That network then vanished, and the client returned to the slow path 840 ms after the move.

**No case shows it.** Those scenarios pass with other seeds, and a scenario of moves between a quick network and a slow one passed 60 seeds.
