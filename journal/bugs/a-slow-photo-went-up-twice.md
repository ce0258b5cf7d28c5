# A slow photo went up whole on two sessions

Status: fixed

A first draft of the phones' reports sent one more packet, which changed the draws of `a_fault_at_any_moment_costs_a_slow_upload_little`, and that test failed.
A photo of 600 kB at 250 kbit/s took 1.4 MB, and so over twice its time, when its backend paused for 3 s in the upload's first two seconds.

**Cause.** The phone copies an item to a second session after 2 s of silence. It took the item from the first session only if a piece had been saved by then.
With none, both sessions went on to the end once the backend woke.

**Fix.** Any session's word that a piece is saved takes the item from every other. That word shows both that the link is slow and that this session works.

**Test.** `a_backend_that_wakes_shares_a_slow_upload_only_until_its_first_piece`.
