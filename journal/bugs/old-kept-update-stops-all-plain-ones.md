# An old kept update stopped every plain one with a lower sequence

Status: fixed

**Found by** a model's test of the clients and gateways.

**Promise.** Neither kind of update supersedes the other.

**How it showed.** A sender numbered one kept update by the time, and its plain ones by a counter. The first 1,024 of those were read. Every later one was answered `unknown` and never shown, also after a restart of the app.

**Cause.** An update that leaves the phone's latest 1,024 marks how far its order had got. For a kept update, that mark was compared by the plain sender and its sequence (homing-courier's `protocol/phone/memory.rs`).

**Fix.** A mark speaks only for its own order, which for a kept update is its key.

**Cost.** Take a keyed update that the phone has forgotten, because its replacement is over 1,024 updates old too. If dispatch then sends it again without its headers, which the manual calls another update, it is shown unless a later plain update has been. The phone cannot tell it from a new plain one.

**Test.** `old-kept-update-stops-all-plain-ones`, and `an_old_kept_update_holds_back_no_plain_one_with_a_lower_sequence`.
