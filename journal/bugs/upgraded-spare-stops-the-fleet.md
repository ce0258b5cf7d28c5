# A spare backend's note from before a move stopped every receipt after the upgrade

Status: fixed

The independent test of the operator's tools found it. Under 0.2.0 the fleet had moved to another folder while one backend was stopped. That backend started after the upgrade,
told the others of a step that the store lacked, and all said `unproven`.

**Cause.** Release 0.2.0 ignored a note about another location, so a move there needed no acceptance. A note now [holds wherever the store is](other-spelling-forgets-the-store.md).

**Fix.** A note that 0.2.0 wrote about another location is told to nobody until the store has been found. It is dropped if backends have used that store since, and otherwise it counts.
`check` judges it alike. To tell whose a note is, every trail of this release has the prefix, even in a folder with no time of birth.
Dropping every such note was set aside, since an old copy under another path would then pass at the upgrade.

**Cost.** One listing, at such a backend's start. For that start, a wrong store that has been used since passes as it did under 0.2.0, unless another node knows better.

**Test.** `a_note_of_release_0_2_about_another_place_counts_unless_the_store_was_used_since`.
