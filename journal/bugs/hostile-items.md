# Photos that wait behind an unfinished one escape their driver's share of the store

**Found by** the independent test of stress and hostile input, from reading, and shown by the case `hostile-items`.

**How it showed.** One driver opened 30 sessions. Each had an unfinished item, with 95 whole photos behind it. All were written to the store, under no quota. When their sessions were closed,
a backend under a cap on mapped memory could allocate no more, and ended.

**Cause.** A waiting photo gives up its place among the driver's 16 writes, since the one before it may need that, and never took one again. So all were deleted at once, each on a thread.
The limit of 256 unfinished photos counted only those with a spool. A cancelled upload's pieces were also deleted by a task that no limit counted.

**Fix.** A photo that will wait counts as unfinished. It takes a place again before it is committed or deleted. A cancellation counts as unfinished until its pieces are gone, and past the limit leaves them to the sweep.

**Cost.** A driver with over 256 waiting photos, which takes three sessions, has the rest deferred.

**Test.** `hostile-items`, which also counts the photos in the store.
