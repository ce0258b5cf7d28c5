# A restart with the store's path spelt another way accepted an old store

Status: fixed

The independent test of the operator's tools found it. A delivery got a second receipt.

**Cause.** A backend dropped its note unless the location was the same text.

**Fix.** The note holds wherever the store is.

**Tests.** See `a_backend_knows_its_store_by_what_it_holds_and_not_by_its_path`.
