# A front's error page gave false receipts and false conflicts, and then stopped the fleet's photos

Status: fixed

The independent test of the core found it, with nginx set to answer 200 with a static page while the bucket's service was away. On Garage up to 5 of 50 receipts had
no photo, and most other photos were refused for good as conflicts. Every backend then stayed `unproven`. Release 0.2 gave the conflicts too.

**Cause.** Any 2xx passed for the service's answer. The page was a finished copy, a stored photo of another size and an empty listing. A backend also remembered a step that the store never got.

**Fix.** No answer counts as the service's unless it shows that it is (`homing-store/src/answer.rs`). One that does not becomes a 502, so the fleet treats it as any outage, and recovers as from one.

| Answer | What shows that it is the service's |
|---|---|
| A copy or a listing | S3's own document |
| A write, a deletion or a 304 | No body, and a digest for a tag or an `x-amz-` header. A deletion's 204 needs neither. |
| A 404 | S3's error document |
| An object | Such a tag or header, and no type of a page. Failing that, a listing must show the key with that size and tag. |

**Tests.** The case `error-page-gives-false-receipts`, `a_fronts_page_answers_no_kind_of_request` and `an_object_that_looks_like_a_page_counts_only_if_it_is_listed_as_it_was_read`.

**Cost.** No further request on S3, MinIO or Garage, but for one listing at each read of an object that another tool stored with a text type.

**Rejected.** Requiring `x-amz-request-id` would refuse Garage. Refusing every object of type `text/html` would hide a photo that a restoring tool typed by its name.
