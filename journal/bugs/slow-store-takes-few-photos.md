# A slow store was given a quarter of the photos that it could take

Status: partly fixed

The store's own end-to-end test found it. With MinIO at 400 kB/s, 68 photos were stored in 170 s, where about 270 fit.

**Cause.** A backend started no photo while its trial was slow, and trials used much of the link.

**Fix.** Photos [go on beside a trial](store-stays-full.md). By itself that stored no photo at all, because eight from each backend shared the link until all timed out.
So a backend now halves its places when a photo takes 15 s, and adds one after each round of quicker ones. It makes no trial at a slow store that is taking photos.

**What is left.** `crates/homing-store/e2e/slow.py --seconds 170` stored 72, 80 and 101 photos, against 66 before, on a busy machine. None is stored in the first 80 s,
which go to the 96 writes that began before the store was slow and to their retries. In the last minute of one run it took about 1.1 photos a second, of 1.6 that fit.

**Tests.** `faults/run slow-store-takes-few-photos` and `photos_that_share_a_narrow_link_do_not_all_time_out_together`. `faults/run suddenly-slow-store-takes-no-photo` shows the wait that is left, with one backend, where it lasts about 30 s.
