# A drain cuts a whole upload that its service is reading

**Found by** the independent test of the core.

**How it showed.** An upload of 600 kB had arrived whole, and its sender had gone. Its service read 10 kB a second. The drain ended after 30 s of its 120, and the service got 453 kB and a reset.

**Cause.** Past `backend.drain`, a worker waited only for open sessions that were bringing bytes.

**Fix.** It closes the other sessions as before, and then also waits for their connections to services. Each of those ends by itself once its service is owed nothing.
How fast the service reads is not judged, since the kernel's buffers hide that.

**Cost.** A hung service that is owed a whole upload makes a drain last until `backend.drain_limit`.

**Test.** The case of this name.
