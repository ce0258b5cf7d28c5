# A slow store was given a quarter of the photos that it could take

Status: fixed

The store's own end-to-end test found it. With MinIO at 400 kB/s, 68 photos were stored in 170 s, where about 270 fit.

**Cause.** A backend started no photo while its trial was slow, and trials used much of the link.

**Fix.** Photos [go on beside a trial](store-stays-full.md). By itself that stored no photo at all, because eight from each backend shared the link until all timed out.
So a backend now halves its places when a photo takes 15 s, and adds one after each round of quicker ones. It makes no trial at a slow store that is taking photos.

Writes that began before the store was slow still shared the link, so 20 photos of 17 s each got no receipt in 270 s. Now, once a bucket has finished nothing for 8 s,
one of them goes on, and the rest are dropped together and made again in turn. With two going on, that link stored 14, of 15 that fit.
But two took over 18 s to give a first receipt once [each photo was sent twice](service-begins-to-overwrite.md), which the test's link hid until it carried claims too.

**What failed.** At first a dropped write kept its turn after its phone had been refused, and the phone's next try waited behind it. One run then stored 5 photos in 170 s.

**Cost.** A first burst at a store that takes over 8 s for a photo however many it has is sent twice, and then a few at a time.

**What is left.** A write that is dropped stays on the link if the system or a proxy has buffered it. `crates/homing-store/e2e/slow.py --seconds 170` has such a proxy, and stores about one photo a second,
of 1.6 that fit, but almost none from the 20th to the 70th second. Those go to the 96 writes that began before the store was slow. A limit on the bytes under way at a prompt store would shorten that, and was not tried.
On a service that refuses to overwrite, a photo's second sending also waits behind every buffered claim. A copy by the service would avoid that, but without the condition it could replace a photo of release 0.2.

**Tests.** `faults/run slow-store-takes-few-photos suddenly-slow-store-takes-no-photo`, `photos_that_share_a_narrow_link_do_not_all_time_out_together` and
`large_photos_that_start_together_on_a_narrow_link_are_stored_in_turn`. `faults/run buffered-photos-jam-a-slow-link photos-wait-behind-buffered-claims` shows what is left.

**Since [the ledger](../receipts-by-ledger.md).** A photo is sent once, and [a window](../writes-in-flight.md) starts with three. `buffered-photos-jam-a-slow-link`, `photos-wait-behind-buffered-claims` and `slow-store-node-keeps-phones` pass.
