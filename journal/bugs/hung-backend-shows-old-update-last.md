# An update without a sequence that waited in a hung backend was shown after a newer one

Status: fixed

The independent test of the clients and connectors paused a backend for a second. It numbered the old request when it woke.

A backend that has not run for 450 ms answers `unknown` to such requests until it has read past a tick that it sent after waking.
The phone's backend does the same to one that has been on its way for 450 ms. See [the design](../updates-without-a-sequence.md), which also says
what no backend can see. `every_answer_is_true_and_each_phone_shows_its_updates_once_and_in_order` shows it. It costs a retry after a hang.
