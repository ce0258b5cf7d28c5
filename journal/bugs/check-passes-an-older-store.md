# `homing check` passes a store that the backend refuses as older

Status: open

It was found while rerunning the independent test of the operator's commands. The check exits with 0, and the backend that then starts on the same machine
says `unproven` and gives no receipts. No photo is lost.

**Cause.** It is not confirmed. The check seems not to look for the step that the backend has noted in its state directory.

**A fix to try.** Have the check read that note, and look for its step.

**Test.** `faults/run check-passes-an-older-store` shows it.
