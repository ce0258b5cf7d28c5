# The phones' test waited for a move that had already happened

**Found by** a run of CI on a busy machine.

**How it showed.** `services.py` timed out while it waited for the Swift app to say `moved cellular`. That was already the app's last line.

**Cause.** A phone takes its standby when its Wi-Fi stalls or vanishes, without waiting to be told. The test counted only lines that came after it had told the app. The log has no times, so it does not show whether the move came before the link was removed.

**Fix.** The test first sees that the phone is on Wi-Fi, and counts lines from before it removes the link. An independent reading gave this form, after it found that accepting any earlier move was looser.

**Test.** The step `phone` of CI. The race was not forced.
