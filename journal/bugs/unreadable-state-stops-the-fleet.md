# One backend that could not read its state file stopped every backend's receipts

Status: fixed

The independent test of the store's proof found it. After a full restart, the healthy backends said that the backends had different stores.

**Cause.** A backend announces itself as a founder before it reads its memory. It kept that note when the read failed, and never wrote the mark that the others waited for.

**Fix.** It announces itself as doubted when the read fails or takes 4 s. This costs nothing. The test is `a_backend_that_cannot_read_what_it_remembers_holds_no_other_up`.
