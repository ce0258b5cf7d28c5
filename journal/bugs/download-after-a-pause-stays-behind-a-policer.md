# A download after a backend's pause stays behind a policer

Status: open

**Found by** the independent test of [the watch over several sessions](older-sessions-messages-hide-a-policer.md).

**Promise.** T2: a phone dials a bridge on noticing policing.

**How it showed.** A backend paused for 3 s under `homing connect`. UDP was then policed at 128 kbit/s, and the same connection fetched 500 kB. It had under 400 kB after 25 s, as on a895c637.
With no pause it took 0.1 s, and with 80 small echoes between the pause and the download, 0.5 s.

**Likely cause.** `Connection::report_to` blames a firewall only while the smoothed round trip is near the least one. The pause gave a sample of 3 s, and a phone that only downloads gets few further samples.
The control fits that, but no run was traced. No fix was tried. To go by the latest samples is the next thing to try.

**Test.** The expected failure of this name. An earlier form, which did not wait before the download, escaped the policer in two tries of six, so it has twelve.
