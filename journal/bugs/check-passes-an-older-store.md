# `homing check` passed a store that the backend refused as older

Status: fixed

It was found while rerunning the independent test of the operator's commands. The check exited with 0, and the backend that then started on the same machine
said `unproven` and gave no receipts. No photo was lost.

**Cause.** The check did not look for the steps that the backend had noted in its state directory.

**Fix.** It looks for those of every state directory on the machine, which costs it a few requests. It does not ask the fleet, so a new machine's check cannot know.

**Test.** `faults/run check-passes-an-older-store`.
