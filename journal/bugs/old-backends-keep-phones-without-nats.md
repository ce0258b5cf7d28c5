# While backends of release 0.2 remain, three of five that lose NATS may keep their phones

Status: fixed

Backends that lose NATS are meant to hand their phones to those that have it. On real processes, with one old and one new backend left on NATS, the three that were cut off kept theirs.

**Cause.** A backend that NATS joins to only a minority stops vouching for its link if another vouches and does not call itself a minority. One of release 0.2 never does.
So the new backend gave way to the old one beside it, and one voucher in four is too few to send phones to.

**Fix.** A new backend also says that it is of a majority. The word of old ones shows that only if they are half of the sample.

**Test.** `one_backend_of_release_0_2_is_no_majority_to_give_way_to`. The run with real processes then moved the phones of all three.

**Cost.** In a large fleet whose majority is all of release 0.2, the samples vary, so a new backend in a minority can be slow to give way. An old one there never does.
