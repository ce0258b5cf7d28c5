# A slow store is given a quarter of the photos that it could take

Status: open

The store's own end-to-end test found it. With MinIO at 400 kB/s, 68 photos were stored where about 270 fit. The audit also once saw a backend take 9
s to be ready on Garage, against 8, which did not repeat.

**Cause.** A stalled backend starts no photo until its check of the store has passed. [Whose trouble](../whose-trouble.md) has the design.

**No case shows it.** It is a rate that takes three minutes to measure, with `crates/homing-store/e2e/slow.py --seconds 170`.
