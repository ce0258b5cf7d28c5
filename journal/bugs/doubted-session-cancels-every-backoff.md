# A doubted session cancels every pause between dials

Status: fixed

The independent test of the fixes for streams and silent sessions found it. One phone dialled a full fleet with no pause.

**Cause.** Each call of the app took the dial over, and each doubt took it back and forgave its failures.

**Fix.** An older session's doubts [leave the app's dial alone](waking-session-cancels-the-apps-dial.md).

**Test.** The case of this name.
