# A folder's link that failed was missing until `verify` ran

**Found by** a reading of the limits that the manual stated.

**Cause.** No receipt rests on the link under `v1/photos/`, so its error was only logged.

**Fix.** A backend keeps the span of the receipts whose links failed, and goes through it again after 5 s, and then ever less often. A restart forgets all but the last minute's.

**Test.** The case `failed-link-is-never-made`.
