# A move between MinIO buckets lost the photos that MinIO does not list

Status: fixed

The independent test of the operator's tools found it. `mc mirror` left out the photo of the driver `bob__XLDIR__` and reported no error, and that delivery got a second receipt.

**Cause.** Only Homing follows [the pointers](minio-hides-xldir-names.md) to such photos. A pointer with no photo proves no loss, since a failed upload leaves one too.

**Fix.** Before its receipt, such a photo gets a *twin* under `v1/twins/`, with a name that every listing shows. `create`, which every copy needs, puts back each photo of which
only the twin has come, and `import` takes twins as photos. Refusing such names was set aside, since 0.2.0 takes them.

**Cost.** Such a photo is stored twice, with two more requests. No other photo pays. One that 0.2.0 stored has no twin until it is sent again, and S3 has no call that finds it.

**Tests.** `only_the_photo_that_gets_the_receipt_gets_a_twin` and `a_copy_that_has_only_the_twin_gives_the_photo_to_an_import_and_to_create`.
