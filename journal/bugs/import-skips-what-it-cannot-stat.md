# `photos import` and `list` left out what they could not stat, and exited with 0

Status: fixed

The independent test of the operator's tools found it. The local store of `object_store` drops an entry at any error.

A folder is listed by our own walk, which gives an error for everything but a name that has gone. Revocations are listed through it too. Both commands
name each fault, go on, and exit with 2. An import also names a file that is not named as a photo is.

It costs nothing that can be measured.

Tests: `a_photo_that_cannot_be_reached_fails_a_listing_and_an_import_of_the_rest` and
`an_import_names_a_misnamed_photo_and_passes_over_a_file_managers_litter`.
