# A dead phone with an unread update blocks the living one

The independent test of dispatch found it. For 45 s every try was `backed-up`, the driver's other phone showed nothing, and no `quiet` came.

**Cause.** A silence was timed only from an update that was sent, and a session with a backlog is sent none.

**Fix.** A try that finds no room sends an empty message, which a living phone's transport acknowledges. The try waits for that or for 1.5 s of silence, and then goes on as any other. A mailbox follows to the driver's next session after the same silence.

**Cost.** `backed-up` takes a round trip to the phone, where it took none.

**Test.** `faults/run dead-phone-with-an-unread-update-blocks-the-living-one`.
