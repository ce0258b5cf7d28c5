# `homing check` or a new backend labelled a folder that was still being copied

Status: fixed

The independent test of the fix for restores found it. A folder with no label was taken for one of release 0.1. The fleet then gave receipts from it
before its photos came. The first fix knew a copy by the operator's acceptance in it. The independent test of the operator's tools then copied `v1/photos` first, and got the same result.

**Cause.** Any reader labelled the folder, before asking the fleet, and a backend that had once seen a fitting label never read it again.

**Fix.** `check` writes no label. Only a backend that is about to found labels a folder, and only if it knows of no step. A backend that is not proven reads the label at each look.

If no node remembers any step, a half copy is exactly a store of release 0.1. That is [the fleet with no memory](a-fresh-fleet-accepts-a-wrong-store.md).

It costs nothing that can be measured.

Tests: `a_folder_with_no_label_is_labelled_only_by_a_backend_that_has_heard_of_no_other` and `neither_a_check_nor_a_newcomer_labels_a_copy_of_a_created_store`.
