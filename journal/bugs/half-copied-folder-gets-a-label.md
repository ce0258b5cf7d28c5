# `homing check` or a new backend labelled a folder that was still being copied

Status: partly fixed

The independent test of the fix for restores found it. A folder with no label was taken for one of release 0.1. The fleet then gave receipts from it
before its photos came.

A folder that holds an operator's acceptance and no label is a copy. A store of release 0.1 on which `photos create` has never run has no acceptance,
so its copy can still be labelled.

It costs nothing that can be measured.

Test: `neither_a_check_nor_a_newcomer_labels_a_copy_of_a_created_store`.
