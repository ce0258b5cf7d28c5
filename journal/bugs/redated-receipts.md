# A resent photo was lost, or lost its key, in a restore

**Found by** the independent test of the fix for restores, and the last by a reading of `import`. a895c637 has the first two.

Each takes a photo that was forgotten and sent again, a ledger restored to before that, and a store whose backup [kept the first write](resent-photo-is-cleared-beside-its-first-write.md).

| Case | What happened |
|---|---|
| `second-recover-loses-a-resent-photo` | The new write was copied in after the first `recover`. The second cleared it, and the repeated deletion erased the old one. That breaks P10. |
| `recover-clears-the-last-announced-key` | The key in a consumer's last event was deleted, and no event followed. That breaks E2. |
| `resent-photo-makes-a-second-recover-late` | A second `recover` printed too late a time for the ledger's last receipt. |
| `import-skips-a-resent-photo` | The new write was only in the damaged folder. `import` called it present, or set it aside, and the repeated deletion erased what there was. |

**Cause.** `recover` cannot tell such a write from a dead repeat's. It made one receipt of both, with the first's key and the second's time, and so was wrong about one of them in either case.

**Fix.** `recover` no longer decides. It leaves the receipt as it is, and a write from between that receipt and the recovery stays as `unclaimed`. `import` brings such a write in under its own key.
The operator's repeated `delete --forget` is what tells the two apart. It erases the first write and spares the second, to which the next `recover` gives the receipt and an event.

**Set aside.** Recording how far the ledger went back would have mended only the first and third. Announcing the item again would give a dead repeat's item two events.

**Cost.** A dead repeat's copy from before a recovery stays until a deletion selects it, or `--clear-unclaimed`. So does a mend whose commit was lost, and its photo is written once more.
A resent item comes back with no headers, as any whose receipt was lost, where it had those of the forgotten one.
