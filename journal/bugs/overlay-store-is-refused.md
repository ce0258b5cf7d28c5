# A store in a lower layer of overlayfs was refused from its first photo

Status: fixed

The independent test of the store's fixes found it. Backends said that it lacked confirmed photos until `homing photos create` was run.

**Cause.** The first photo copied `v1/photos` up, which changed its time of birth, and so its origin.

**Fix.** Opening a folder makes an empty change of owner to `v1/photos`, which copies it up before its origin is read.

**Test.** It was checked by hand on an overlay mount. The project has no test of it.
