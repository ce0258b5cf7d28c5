# A drain cuts a whole upload that its service is reading

**Found by** the independent test of the core.

**How it showed.** An upload of 600 kB had arrived whole, and its sender had gone. Its service read 10 kB a second. The drain ended after 30 s of its 120, and the service got 453 kB and a reset.

**Cause.** Past `backend.drain`, a worker waited only for open sessions that were bringing bytes.

**Fix.** It closes the other sessions as before, and then also waits for their connections to services. Each of those ends by itself once its service is owed nothing.
How fast the service reads is not judged, since the kernel's buffers hide that.

**Cost.** A hung service that is owed a whole upload makes a drain last until `backend.drain_limit`.

**Test.** The case of this name.

**An independent reading.** Idle connections, feeds and unanswered small requests added at most 1.3 s to a drain. The cost is wider than stated, though it is only time.
A drain also lasts until its limit for an unfinished upload to a hung `http://` service, and for a service that has read a large upload and does not close.
