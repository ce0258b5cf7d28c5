# Photos queued before a driver's first session were stored as the next driver's

Status: fixed

The independent test of the phone found it. Ann queued a photo in a dead zone. Bob's token was then accepted, and her photo and
her folder became his.

**Cause.** A client got its driver at the first welcome, but took photos from the start. A failed write of `v1/driver` was
ignored.

**Fix.** The first token names the driver, and `enqueue` writes a photo only after `v1/driver` is durable. See [one driver for
each courier](../one-driver-for-each-courier.md).

**Test.** `a_photo_that_is_queued_before_any_session_stays_its_drivers`, `a_new_folder_takes_a_photo_only_once_it_is_somebodys`
and `a_driver_who_is_named_can_queue_photos_without_a_token`. `a_folder_of_the_last_release_opens_whole` passes on release 0.2.0
too, which shows that its files have that release's format.

**Cost.** In a new folder, `enqueue` needs a token unless the app names its driver.
