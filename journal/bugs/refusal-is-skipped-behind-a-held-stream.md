# A refusal is skipped behind a held stream

Status: fixed

The independent test of the fixes for streams and silent sessions found it. An app that held only a finished stream never saw its server's close with code 42.

**Cause.** Any handle was taken to report a refusal.

**Fix.** A refusal is kept by the same rule as an unaccepted stream. So an app that holds no `Session` may see it twice, on a stream and from `session()`.

**Test.** The case of this name.
