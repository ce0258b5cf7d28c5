# A failure reads as an end on Swift's detached descriptor

**Found by** a reading of the manual, which stated it as a limit against "a cut-off transfer never looks whole".

**Cause.** The descriptor is a Unix socket, which has no portable way to report a reset.

**What was tried.** A TCP connection on loopback reported the reset in a unit test. But it needs a listener for a moment, and a loopback that is up.
The Swift app's check in `homing-mobile/e2e/services.py` takes loopback down, and its MQTT client stopped, so that change was undone.

Linux reports a reset on a Unix socket whose peer closes with bytes unread, so the library could always leave one there. That was not built. By our knowledge of Apple's kernel it does nothing there, which is where Swift apps run,
and on Linux the kept byte pins its whole buffer, which can stall an app that has a small `SO_SNDBUF`.

**What was fixed.** `checkDescriptor()` throws the failure, which is noted before the end can be read. And a service that refused an upload no longer cuts its own answer off, which had read as an end too.

**Open.** The read itself still gives an end.

**Tests.** `an_early_answer_arrives_and_a_failure_is_noted_before_its_end_is_read`, and `the_read_itself_fails` as an expected failure.

**The independent reader's verdict.** By the code, a failure is noted before its end can be read. That no reset is possible on Apple's systems is likely, but nobody has tried it there.
