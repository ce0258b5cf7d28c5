# After a bucket was copied to a folder, every user could read the photos in its claims

Status: fixed

The independent test of the operator's tools found it. `photos create` closed only `v1/photos`.

It closes `v1` too.

It costs nothing that can be measured.

Test: `create_closes_all_of_a_copied_store_to_other_users`.
