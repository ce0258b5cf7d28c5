# A refused reload still chose the backend's store

Status: fixed

The independent test of the operator's tools found it. The store was kept before the dispatch table was read.

Whatever can refuse the settings comes first.

It costs nothing that can be measured.

Test: `a_refused_reload_does_not_choose_the_store`.
