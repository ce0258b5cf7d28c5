# A maintenance page in front of the bucket gave false conflicts and false receipts

Status: fixed

The independent test of the core found it. The S3 client followed redirects. After a 302 the page passed for another photo, and a 303 turned a put
into a read that succeeded.

The client follows no redirect. `object_store` has no option for that, so the store gives it an HTTP client of its own.

An endpoint that works only through a redirect must be named directly.

Test: `the_page_that_a_redirect_leads_to_is_neither_a_write_nor_a_photo`.
