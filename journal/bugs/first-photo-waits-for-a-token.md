# An app that names no driver waited without end to queue its first photo offline

Status: fixed

The independent test of the fix for [shift changes](shift-change-takes-photos.md) found it. In a new folder, with a token source that gave
nothing or with no source, `enqueue` never returned, and the photo died with the app. Release 0.2.0 saved it, for whoever logged in next.

**Cause.** The client must know a photo's driver before it confirms the photo, and it waited for that in silence.

**Fix.** The wait ends with the source's answer, so within 30 s, and at once if there is no source. `enqueue` then fails, says that the photo
was not saved, and names the remedies. The first token that the folder ever sees ends the refusal for good, and so does naming the driver.

**What is left.** Such an app still cannot queue that photo. No client can both send it and keep it from another driver, as
[one driver for each courier](../one-driver-for-each-courier.md) proves.

**Tests.** `a_new_folder_takes_a_photo_only_once_it_is_somebodys` and `a_client_without_a_source_refuses_photos_until_it_is_given_a_token` show the refusal.
`a_client_that_names_no_driver_queues_without_a_token_once_its_folder_has_had_one` shows what such an app can do.

**Cost.** An app whose token comes later must call `enqueue` again.

`faults/run first-photo-waits-for-a-token` shows what is left.

**Later.** A folder now [opens only for a known driver](../only-the-app-says-read.md), so such an app is told at its start, and a named one queues without a token. The case checks that.
