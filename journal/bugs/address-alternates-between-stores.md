# A receipt can be false if the store's address alternates between stores

Status: open

It was found while designing [the store's proof](../proving-a-shared-store.md). A photo's request reaches one store, and the step that follows reaches the proven one.

**No design is safe with every such address.** Take two services that mirror each other. While the mirror keeps up, they answer every test as one store does.
Let it then fall behind, and send two photos for one delivery to one service each, along with every other request of their backends. Each backend sees a sound store in which it is first.

**Unrelated stores could be told apart, which was not built.** One listing would have to show both the step and a copy of the photo that the service had made.
That is a copy of every photo, a listing and a deletion for each receipt. Reading the photo back would not do, since that request can go astray in the same way.

Any step or look that reaches the other store already stops the backend, and the log says so.

**Test.** `faults/run address-alternates-between-stores` shows it.
