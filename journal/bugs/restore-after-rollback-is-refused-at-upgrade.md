# After a rollback and a restore, the next upgrade refuses the right store

Status: open

The independent test of restores found it, in two runs of two. Every backend stays `unproven`. `homing check` warns of it, and another `create` cures it.

**Cause.** It has not been confirmed.

**Fix.** None has been tried.

**No case shows it.**
