# A photo that is past its quota does not wait on the phone, and is sent whole at every try

**Found by** the independent test of the operator's tools.

**How it showed.** A photo of 2 MB was queued under a daily quota of 1 MiB. The balancer forwarded 8.6 times its bytes in 40 s, and that went on about once a minute. The manual says that it "waits on the phone".

**Cause.** The quota is checked only with the claim, after the write, and the phone retried as for any failure.

**What failed.** The backend refused such an item at its heading. In the 1 to 13 ms that the ledger took, up to half of the photo came over loopback, since an upload has a head start of 512 KiB.

**Fix.** After a refusal for room, the phone's next try resumes at the item's end, from a draft that nobody has, so it has no body. A backend that lacks an item's pieces now checks the quota before it asks for the item from its start.
That needs no new message. An earlier backend just asks for the item. [The later items of its delivery wait](later-item-follows-each-question.md) until the question is answered.

**Cost.** Such an item takes one more round trip once there is room. The phone does not save that it was refused, so a restarted app sends it once more. Apps of 0.3.0 still send it at every try.

**Tests.** The case of this name, and `photo-that-asks-goes-on-under-a-higher-quota`.

**An independent reading.** Nine items of six deliveries waited under a quota that was then raised, with this release's app and backend and 0.3.0's, and with the backend replaced in either direction. Each item got its receipt, and `verify` found nothing.
