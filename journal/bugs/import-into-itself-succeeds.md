# An import of the store's own folder said that every photo was already there

Status: fixed

The independent test of the operator's tools found it. An operator who ran it with the old settings could then discard the only copy.

A source that is the store is refused.

It costs nothing that can be measured.

Test: `a_store_is_not_imported_into_itself`.
