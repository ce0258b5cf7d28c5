# An earlier release's `create` took a migrated bucket back

Status: fixed

c18dcb62's `photos create`, which its `up` runs in a new folder, deletes a label that it does not know and writes its own. Its backends then gave receipts that the ledger lacked.
5b1a92a refuses such a label, but would have followed c18dcb62's.

| Option | Verdict |
|---|---|
| Move our label to another key | Both releases would give receipts at once, unnoticed. |
| Make a later step of that `create` fail | The label is gone by then, so our fleet stops, and 5b1a92a starts. |
| Give the label a header that the old client cannot parse | Not tried: services differ in which bytes they keep in a header. |
| Make its reading of the label fail, by what S3 itself defines | Chosen |

**Fix.** That release takes an object that is typed as text for a proxy's page, until a listing of its directory shows it. And its client fails a whole listing if one key has a control character,
which we knew from [a bug of its own](odd-key-stops-a-drivers-photos.md). So the label is typed as text, and an empty object with a tab in its key sorts just after it. We need no listing for a text that reads as our label.

**What is left.** A service that refuses such a key gets a warning from `create`. Any program that lists all of `v1/` with the crate `object_store` fails as that release does, though `v1/photos/` lists as before.

**Tests.** `e2e/upgrade.py` runs c18dcb62's own `create` and `up`, which are refused on MinIO, on Garage and in a folder, and leave the store usable. CI has no such binary,
so `faults/run earlier-create-takes-a-bucket-back` reads the label on MinIO by that release's rule.

**Since then,** that key and its cases [have gone](../only-the-last-release.md). The operator withdraws that release's access.
