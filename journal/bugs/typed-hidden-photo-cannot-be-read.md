# On MinIO, a photo whose name ends in `__XLDIR__` could not be read once it had a text type

Status: fixed

The independent test of [the fix for a front's pages](error-page-gives-false-receipts.md) found it. A tool or a proxy gave the photo a text type, and it was then neither read nor confirmed again.

**Cause.** An object that looks like a page counts only if a listing shows it, and MinIO lists no such name.

**Fix.** The photo also counts if its twin is listed with the same size and tag. One that has no twin yet is still refused.

**Test.** `an_object_that_looks_like_a_page_counts_only_if_it_is_listed_as_it_was_read`.
