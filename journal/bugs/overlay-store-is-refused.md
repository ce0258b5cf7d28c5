# A store in a lower layer of overlayfs is refused from its first photo

Status: open

The independent test of the store's fixes found it. Backends said that it lacked confirmed photos until `homing photos create` was run.

**Cause.** The first photo copied `v1/photos` up, which changed its time of birth, and so its origin.

**What failed.** An empty change of owner when the folder was opened brought the copy on first. But a hung store then hung a backend's start and its reload, so we undid it.
A fix left to try is to make that change where the origin is read, on the blocking threads.

**No case shows it.** Release 0.2 does not have the bug.
