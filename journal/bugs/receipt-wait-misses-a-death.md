# A phone that waited for a receipt noticed its backend's death only after 20 s

Status: fixed

The independent test of the store's fixes found it. When backends were killed, 23 of 23 uploading phones waited for 20 s. Before receipts needed a proof of the store, 5 of 17 did.

**Cause.** A dead backend's reset needs a packet to answer. A phone whose photo is all acknowledged had nothing to send until its keep-alive, and the proof had made that state longer.

**Fix.** `Phone` tells each session whether a receipt is owed on it (`Connection::set_awaiting_answer`). Such a session pings after a second without sending, unless a packet is unanswered already.
While the fleet says that it is busy or full, the gap is 5 s, since many photos then wait for their turns.

**Cost.** A receipt that takes over a second costs one small packet each way for each second. A backend that pauses in that time now draws a second session and a copy of the photo, as it does in mid-upload.

**Test.** `a_phone_that_only_awaits_a_receipt_soon_notices_its_backends_death` in `homing-courier`.
