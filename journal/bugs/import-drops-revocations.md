# Moving a store with `photos import` lifted every revocation, and left set-aside photos behind

Status: fixed

The independent tests of the operator's tools and of dispatch both found it. The import walked only `v1/photos`.

It copies the marks and the conflicts too, and counts them.

It costs nothing that can be measured.

Test: `an_import_carries_revocations_and_photos_that_were_set_aside`.
