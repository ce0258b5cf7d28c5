# An old kept update stops every plain one with a lower sequence

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** Neither kind of update supersedes the other.

**How it showed.** A sender numbered one kept update by the time, and its plain ones by a counter. The first 1,024 of those were read. Every later one was answered `unknown` and never shown, also after a restart of the app.

**Cause.** An update that leaves the phone's latest 1,024 marks how far its sender had got. For a kept update, that mark is compared by the plain sender and its sequence (homing-courier's `protocol/phone/memory.rs`).

**What to try.** No fix has been made. Let a kept update's mark speak only for its own key.

**Test.** `old-kept-update-stops-all-plain-ones`, an expected failure.
