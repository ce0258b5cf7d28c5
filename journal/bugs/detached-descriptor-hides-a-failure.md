# A failure reads as an end on Swift's detached descriptor

**Found by** a reading of the manual, which stated it as a limit against "a cut-off transfer never looks whole".

**Cause.** The descriptor is a Unix socket, which has no portable way to report a reset.

**What was tried.** A TCP connection on loopback reported the reset in a unit test. But it needs a listener for a moment, and a loopback that is up.
The Swift app's check in `homing-mobile/e2e/services.py` takes loopback down, and its MQTT client stopped, so that change was undone.

**Open.** It has no case yet.
