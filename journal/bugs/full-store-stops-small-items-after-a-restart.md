# A full store stopped small items after a restart

**Found by** the independent test of proof after the write.

**How it showed.** A backend that restarted on a full folder gave no receipt for small items. No release had this.

**Cause.** Small items waited for the backend to join, which takes a write to the store.

**Fix.** They wait only for the look, and for the listing that shows whether the ledger has gone back. With a folder's own ledger they also wait for the check of its device, which writes nothing.

**Test.** The case `full-store-stops-small-items-after-a-restart`.
