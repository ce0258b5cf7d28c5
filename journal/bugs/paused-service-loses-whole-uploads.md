# A service that pauses loses whole uploads

**Found by** the independent test of the fix for budgets. That fix brought it.

**How it showed.** An app sent 90 uploads of 400 kB and closed each, while their service stood still for 6 s. The service got 64. Under release a895c637 it got all.

**Cause.** [To leave streams for items](hung-service-blocks-every-item.md), such uploads were reset while their session had over 64, though streams were left and no item waited.
That also held for an upload which was all in the kernel, and whose reset freed no stream.

**Fix.** No whole upload is reset to free a stream. The phone holds new streams to services back instead, while it has four or fewer left.

A closed upload whose end was still on the phone was reset after 3 s too, from 48 streams. That lost 13 of 60 uploads of 520 kB, and the release lost 3 of 60 at 650 kB.
It now gets 180 s, and the phone no longer counts it among its 64. A phone of 0.3.0 does, so its new streams wait that long behind 64 such uploads.

**What failed.** The first fix reset them only once the session had three streams left. That lost 26 of 120 uploads.

**Cost.** An app's 99th stream waits until the service reads. A phone of 0.3.0 keeps no streams back, so its items can wait for up to 180 s behind a hung service, as they did at that release.

**Tests.** The case of this name, `paused-service-loses-uploads-past-a-sessions-streams`, `closed_uploads_that_are_still_arriving_outlast_a_services_pause` and `hung-service-blocks-every-item`.
