# An abandoned repeat panics in the store

**Found by** the fourth independent record, once in `depot:all,+clocks,+split` (seed 7).

**Kind:** a panic, which ends only that upload's task. No data is lost and the node serves on, but a backtrace lands in its JSON log. It is new since 0.3.0 (d17a7044), and a895c637 passes the case.
**It takes** a phone that repeats two or more photos and leaves, and then a failed write to a store that can still be read.

The promise: F2 and F4, that a failing bucket and an app that ends at any instant are within the model. No promise about data is broken.

**Steps and result.** Three photos get receipts. The phone sends them again, and closes its session while their writes are under way. The bucket refuses those writes.
The thread `store` panics with "called after complete" in tokio's `oneshot`, under `Job::store`. It did in 4 runs of 4, and in neither of 2 controls, whose writes succeed.

**Cause.** `Inner::write` in `crates/homing-store/src/receipt.rs` learns from `unwanted` that the upload was dropped, which completes that receiver, and gives the error "the photo was given up".
`Job::claim` in `upload.rs` takes that for a failed write, since its `Cause` is `Failed`, and goes on with an unwritten claim because the item may be a repeat. If the item waits behind another, `Job::store` then polls the finished receiver in its `select!`.

**Fix.** `unwanted` is a `watch` channel, which can be asked any number of times. That also mends a wait for an absent part, which asked it before another `select!`.

**Test.** The case of this name.
