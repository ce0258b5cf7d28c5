# After a trial of the bucket, a move revives a route that was read and replaced

**Found by** the independent test of the store's procedures.

**How it showed.** A backend was tried on the bucket between a move's two imports. On the folder, a kept route was then read, and so was its replacement. After `import --final`, the driver's next app, which has no folder, was shown the old route.

**It breaks** K1 and K2: a kept update goes only until it is confirmed, and never shows after its replacement.

**Cause.** The first import copies the kept updates. The trial's lease raises `roll`, so the final import only adds to them. It copies the key's higher mark, but `Collect` does not compare a row with its mark.

**Fix.** An import that is not final leaves a note beside each kept update that it brings. The final one deletes those updates before it copies what the source still has. Comparing rows with their marks would have missed updates that have no key.

**Test.** The case `trial-of-the-bucket-revives-a-replaced-route`. In its control, no backend is tried.
