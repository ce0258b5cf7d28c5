# Removing `[dispatch]` turned the courier off at SIGHUP

Status: fixed

The independent test of the operator's tools found it by reading. Beside a gateway's table, `[dispatch]` may be all that asks for the courier.
The log said that its removal takes a restart, but the reload went on without the table. The reload now keeps it, at no cost.

**Test.** `a_courier_that_only_dispatch_asked_for_is_served_until_the_restart`.
