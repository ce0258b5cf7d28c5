# The phones' test waited for a move that had already happened

**Found by** a run of CI on a busy machine.

**How it showed.** `services.py` timed out while it waited for the Swift app to say `moved cellular`. That was already the app's last line.

**Cause.** A phone takes its standby when its Wi-Fi stalls or vanishes, without waiting to be told. The test counted only lines that came after it had told the app.

**Fix.** The test waits until the app's latest word of its network is that move. A new session on cellular does not pass.

**Test.** The step `phone` of CI. The race was not forced.
