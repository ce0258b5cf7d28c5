# A move into a ledger of two parts gives items two events

**Found by** the independent test of the store's procedures.

**How it showed.** A folder under load moved into a bucket by the manual's steps, with no fault. Of 1,077 items, 39 then had two events in `homing.photos`. With one part, none of 989 did. In the case, one photo has an event in each part.

**It breaks** E2, and "an item has one event".

**Cause.** The first `import` gives a waiting event, in its driver's part, to each receipt that is unpublished or came during that import. The final one adopts the source's numbered events into the first part, and `AdoptEvents` deletes the waiting ones only there.

**Fix.** After it has adopted events, `import` drops each later part's waiting events whose keys the first part has. A run that follows a kill does so again.

**Test.** The case `move-into-two-parts-doubles-events`. In its control, the new ledger has one part.
