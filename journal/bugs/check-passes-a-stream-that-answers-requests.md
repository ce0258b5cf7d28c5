# `homing check` passes a stream on `homing.*.*` or `homing.>`, which then answers every update and revocation in the fleet's place

**Found by** the independent test of dispatch.

**Kind:** wrong answer. **It takes** plain use.

**Promise.** docs/events.md asks only that a stream "keep that kind for every driver", and says that `homing check` compares each named stream with the settings. docs/dispatch.md: "The answer is JSON, such as `{"result": "read", "sequence": 7}`." No page warns against a wider subject.

**Steps.** Make a stream with the subject `homing.*.*`, name it for all six kinds, and run `homing check`. Start a fleet, and send an update and a revocation.

**Expected:** the check names the fault, or the requests get results. **Got:** the check exits with 0, and both requests get JetStream's `{"stream": "E", "seq": N}`, which comes before the backend's answer.

**How often.** 5 of 5 on NATS 2.15, and 1 of 1 with `homing.>`. The control, with the manual's subjects, 0 of 3.

**Cause.** `Config::faults` asks only whether the stream covers the events' subjects (crates/homing-dispatch/src/events/check.rs:149-152). The test at subject.rs:97 lists both wildcards as good.

**Elsewhere.** `homing.>` also stores all the backends' mail. A stream that no setting names does the same harm.

**Fix.** A stream that acknowledges any subject of requests is a fault, whether or not a setting names it. A backend logs the same of a named one.

**Cost.** The check asks eight more questions.

**Test.** `faults/run check-passes-a-stream-that-answers-requests`.
