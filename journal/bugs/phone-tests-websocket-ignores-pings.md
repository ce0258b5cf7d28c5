# The phones' test of a WebSocket did not answer NATS's pings

Status: fixed

**Found by** a model that repeated `services.py` on overloaded cores.

**How it showed.** The Kotlin script said "these clients have stopped: ['websocket']".

**Cause.** The test's client speaks to NATS, which pings it after 2 s of quiet and drops it when a third ping is due, however far apart they were. The client then hung in silence.

**Fix.** It answers `PING`, and fails on `-ERR`. Each client also goes on for ever, where it stopped after 10,000 exchanges, which can take less time than a phone may stay away from Wi-Fi.

**Test.** With the app stopped twice for 4 s, the script failed 6 runs of 6 before, and none of 6 after.
