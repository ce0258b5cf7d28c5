# `buffered-photos-jam-a-slow-link` failed if its fleet was slow to start

**Found by** a run of the fault cases on a busy machine.

Its link charged 3 s for any body, so also for a mark of 24 bytes. An idle mark is due after 15 s, and a late one is sent again every 4 s. A wait of 11 s before the photos forced the failure, with five marks on the link.

**Fix.** The link charges only for photos and trials, as its description says. It also counts the time that has passed, where it counted its own wakings. The bound and the load are as before.

**Checked by** the independent test of the later fixes to the store. The case is as strict about photos as before, and fails if the window starts at 32.
It no longer imitates a store that is slow for each request, whatever its size, where repeated marks could still pile up.
