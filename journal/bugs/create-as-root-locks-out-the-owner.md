# `photos create` as root made a store that the folder's owner could not open

Status: fixed

The independent test of the operator's tools found it, on an empty volume of the backends' user.

**Cause.** Root gives what it makes to the owner of `v1/photos`, and had just made that itself.

**Fix.** The directories that `create` makes go to the owner of the nearest one that was there. It costs nothing.

**Test.** `a_store_that_is_created_in_a_users_empty_folder_is_that_users`, which needs root to show the fault.
