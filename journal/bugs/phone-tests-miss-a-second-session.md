# The phones' tests did not expect a paused backend to cost a session

Status: fixed

**Found by** a model that repeated the scripts while it froze the backends' workers for up to 800 ms.

**How it showed.** `android.py` failed 8 runs of 19. It said "the move ended the session", or waited in vain for `moved cellular`. `kills.py` said "the wrong backend was killed" in 2 runs of 7.

**Cause.** A phone rightly dials a second session when its backend stands still for a third of a second. If that happens at a move, the new session begins on the new network, and no move is told of.
If the first backend wakes, a photo can go on there, while the app's newest session is elsewhere.

**Fix.** If a new session has come in place of a move, and a balancer has sent a doubt meanwhile, the scripts undo the fault and make it again, up to three times in all. `android.py` does the same if a new session came during its work after the move.
`kills.py` kills the backend that receives the photo's packets.

**What failed.** The first cure took the new session itself as its reason to try again. An independent reading found that a fault which ended the session at only the first move would then pass.

**Test.** Under the same freezes, `android.py` then failed 1 run of 60, in which a worker stood still in all three tries. `kills.py` failed none of 35.
A pause that draws no doubt, such as a balancer's own, can still fail them.
