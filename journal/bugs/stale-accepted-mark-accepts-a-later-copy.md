# A backend that missed an acceptance applies it to a later restore

Status: open

The independent test of restores found it, in three runs of three on MinIO and Garage. A waiting backend is paused during one `create`, and returns during a later restore. Two deliveries got second receipts. It is a regression of 7eb4c19.

**Cause.** The `accepted` object names no store and is copied with a backup (`proof.rs`).

**Fix.** `accepted` should hold its store's origin, and a waiting backend should take a fresh mark when the store lacks a step later than any it knew when it wrote the mark. A draft of that passed the store's tests and the script once.

**No case shows it.**
