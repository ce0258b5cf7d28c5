# A download after a backend's pause stays behind a policer

Status: open

**Found by** the independent test of [the watch over several sessions](older-sessions-messages-hide-a-policer.md).

**Promise.** T2: a phone dials a bridge on noticing policing.

**How it showed.** A backend paused for 3 s under `homing connect`. UDP was then policed at 128 kbit/s, and the same connection fetched 500 kB. It had under 400 kB after 25 s, as on a895c637.
With no pause it took 0.1 s, and with 80 small echoes between the pause and the download, 0.5 s.

**Likely cause.** `Connection::report_to` blames a firewall only while the smoothed round trip is near the least one. The pause gave a sample of 3 s, and a phone that only downloads gets few further samples.
The control fits that, but no run was traced.

**What was tried.** [A patch](../latest-round-trip-for-downloads.patch) lets the latest sample count if it is the lower, unless the phone is uploading. The case then passed 17 tries of 18, where about one in three had passed.
The one failure, on a loaded machine, had 167 kB after 10 s and was not traced. A slow last sample is not its cause, since pauses during the request did not bring it back. It may be the backend's finding the policer's rate before the phone has seen enough loss.
With the patch, the case neither passes nor fails reliably, and nor does [the next one](slowed-sessions-download-hides-a-policer.md), so it was taken out again. Try it together with a shorter `LASTING_SECONDS`.

**Test.** The expected failure of this name. An earlier form, which did not wait before the download, escaped the policer in two tries of six, so it has twelve.
