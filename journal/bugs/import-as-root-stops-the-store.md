# An import as root locked the backends out of the folder

Status: fixed

The independent test of the operator's tools found it. Its files and directories belonged to root, and were closed to everyone else.

What root makes in a store is given to the owner of `v1/photos`, and a repeat mends the directories of an earlier run. Any other user is refused, and
told who may run it. Taking the owner's identity instead would fail where only root can reach the folder.

It costs nothing that can be measured.

Test: `what_an_import_or_a_create_makes_belongs_to_the_stores_owner`, which needs root to show the fault.
