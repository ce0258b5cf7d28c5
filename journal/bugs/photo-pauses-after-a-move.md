# A photo pauses for too long after a move to a long path

Status: fixed

About one random scenario in 12,000 broke P8, nearly always on a path of over 400 ms. Two causes are mended, and `scenarios/deterministic/drawn/` keeps their scenarios.

- A rate from a bad spell was remembered and resumed, and a backlog of pings then used all of it. A rate under 280 kbit/s is now resumed only if the link was shown to be that narrow.
- A first window was spent on bytes that had just arrived by the old path. Up to three such packets are now given back.

**What that left.** If a NAT loses the answer to a soft move's padded challenge and the old path dies, the photo waits a round trip for a second one. And a photo that begins just after a rebinding can use up
its reduced window, while the backend holds the acknowledgement until its next challenge.

**The next fix.** A silent path is left for one that has answered a small challenge, a switch repeats the last acknowledgement, and the first repairs wait for no window ([the seeds](../failing-seeds.md)).

**Old pings.** A new session sent them at the priority of messages, so a photo waited behind them. They now take turns with it, and `a_photo_goes_on_beside_old_pings` in homing-sim shows that.
To count those pings as the photo's progress was tried in the checker and taken back, since P8 gives no such excuse.
