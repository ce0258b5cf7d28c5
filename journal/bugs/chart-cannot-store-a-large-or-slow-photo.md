# The chart's backends could not store a large photo

**Found by** the independent test of the operator's tools.

**How it showed.** A photo of 1 MB got no receipt, and its backend reported the store as unusable.

**Cause.** Large or slow uploads to a bucket wait in `/tmp`. The image had no such folder, and the pod's root is read-only. The trial of the packages sent only 29 bytes.

**Fix.** The image has a `/tmp`, and the chart mounts an `emptyDir` there for backends. The trial of the packages checks the first, and sends 1 MB.

**Test.** The case `chart-cannot-store-a-large-or-slow-photo`.
