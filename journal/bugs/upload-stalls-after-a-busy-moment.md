# A few uploads stall for about 5 s after a worker has been busy

Status: open

The store's benchmark found it, with 64 phones that upload without a pause to one backend with a folder. In two runs of eight, one and five photos stopped part of the way, and went on about 5 s later. Every photo got its receipt.

**What is known.** Both runs had `homing_uploads_waiting` above 0 at first. During the stall it was 0, the other phones had left, and the store held only the photos' first parts, which it moved out of memory after its usual 2 s.
So the rest of each photo had not reached the store. The length matches `LOADED_AWAITING_GAP`, but that has not been shown to be the cause, and c18dcb62 has not been tried.

**Test.** None, since it needs luck. `bench/store/run.py folder --seconds 2` shows it as a run of a third of the usual rate.
