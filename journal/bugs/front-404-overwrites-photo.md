# A front that answered 404 for two seconds let a retake overwrite a photo on Garage

Status: fixed

The independent test of the core found it. Any 404 was read as a missing key. Once an operator had deleted a delivery's claims, that read was the
photo's only guard, and the failed copy was repeated until the front came back.

A key is absent only if the service says `NoSuchKey`. So a `GET` takes the place of each `HEAD`, whose answer has no body. No copy is repeated in the
background.

It costs nothing that can be measured.

Test: `only_the_services_word_for_a_missing_key_means_absent`.
