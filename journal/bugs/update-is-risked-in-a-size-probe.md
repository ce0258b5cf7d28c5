# An update is risked in a probe of the path's size

**Found by** a sweep of the simulator, at dense seed 3740091158. It fails on cf46680e with the same figures.

**How it showed.** An update of 1,300 bytes took 754 ms on a sound path, where P12 allows 679.

**Cause.** The backend sent it whole in one packet of 1,345 bytes, as a probe of the path's size, and the path carries 1,280.
`transmit.rs` means to keep updates out of such probes, and takes a flight of over `COPY_BYTES` for a long download. But two earlier updates, of 4.5 kB together, were still in flight.
They reached the phone just before this one was written, so P12 covers it, though their acknowledgements were still on the way.

Nothing followed the probe, so nothing showed its loss until the next update, half a second later. The probe timeout did not fire first, presumably because a stall of over 4 s had stretched it. That was not confirmed.

**Open.** No fix has been tried. The case `update-is-risked-in-a-size-probe` plays that seed, so a change of the dice can hide it. `homing sim seeds --dense --seed 3740091158 --trace 2` shows the lost packet at 13.04 s.
The likely fix is to send no probe that would hold the last bytes that wait. A later packet would then show its loss within a round trip.
