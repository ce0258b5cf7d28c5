# A store in a lower layer of overlayfs was refused from its first photo

Status: fixed

The independent test of the store's fixes found it. Backends said that it lacked confirmed photos until `homing photos create` was run.

**Cause.** The first photo copied `v1/photos` up, which changed its time of birth, and so its origin.

**Fix.** An empty change of owner brings the copy on first. The watch makes it on the blocking threads whenever it finds a folder that is new to it, and so does `create`.

**What failed.** Making that change when the folder was opened let a hung store hang a backend's start and its reload.

**Test.** `faults/run overlay-store-is-refused`.
