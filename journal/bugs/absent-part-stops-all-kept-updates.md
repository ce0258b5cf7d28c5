# An absent part of the ledger stops all kept updates

The independent test of dispatch found it. While a second part was down, a connected driver of the first got no kept updates, and one expired.

**Cause.** One query read the mailboxes of all parts, failed whole, and was retried whole.

**Fix.** Each part has its own queue, query, retry time and allowance of waiting requests. Expired updates are cleared in all parts at once.

**Cost.** A backend may hold 16 MiB of pages and 32 MiB of requests for each part.

**Test.** `faults/run absent-part-stops-all-kept-updates`.
