# A `PUT` of an item ignored `Content-Encoding` and `Content-Digest`

Status: fixed

**Found by** a model's test of the clients and gateways.

**How it showed.** Compressed bytes got a receipt as they were, and no reader could know to decode them. A body that did not fit its digest got a receipt too.

**Cause.** `put` in homing-gateway's `http3/items.rs` passed over every header that it did not keep.

**Fix.** An encoding other than `identity` gets 415. A SHA-256 or SHA-512 is checked before the store has the body's last piece, and a wrong or malformed one gets 400.

**Cost.** One more hash of the body, if the client gives a digest. A client that sent compressed items must now say so in a header of the item's own.

**Test.** `item-by-https-differs-from-the-couriers`, and the tests in `http3/digests.rs`.
