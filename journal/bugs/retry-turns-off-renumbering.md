# A retry with a picked sequence turns off renumbering for 16 s

Status: open

The independent test of dispatch's second fixes found it, on real processes. A backend whose clock was ten minutes ahead picked a sequence and answered `unknown`. It restarted with the right time, and the
dispatcher retried with that sequence, as the manual says. The next eight updates without a sequence were `superseded` and never shown.

**Cause.** By reading, `note_given` (`homing-dispatch`, `numbering.rs`) takes the retry for a dispatcher's own sequence, above which nothing may be renumbered.

**Not tried.** Note a given sequence only if the phone had not seen it before.

**No case shows it.**
