# An item lost its headers to `recover`

**Found by** the independent test of the operator's tools.

**How it showed.** Neither its row nor its event had them, though its phone sent them afterwards.

**Cause.** Unknown headers matched any, and the repeat saved nothing.

**Fix.** The repeat fills them in, and announces the item under a new `Nats-Msg-Id`. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `item-loses-its-headers-to-recover`.
