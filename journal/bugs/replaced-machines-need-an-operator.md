# A backend with an empty state directory gives no receipt while a lost machine is silent and no other is proven

Status: fixed

The independent test of the store's proof found it. With two machines, one was lost and the other's backend restarted with no state. Photos waited for all of 700 s, since one balancer of two reaches no verdict.

That backend cannot tell the store from a snapshot of it beside a backend that is only cut off. [The design](../proving-a-shared-store.md) gives the proof.
No data is lost, the log names the remedy, and `homing photos create` ends the wait with no restart.

The manual said that a state directory may safely be lost. It states this cost too. The test is `beside_a_silent_backend_only_one_that_remembers_the_store_takes_it_unaided`.

`faults/run newcomer-waits-for-a-lost-machine` shows what is left.

**Since [the ledger](../receipts-by-ledger.md).** No backend needs a witness or a state directory to accept its store. `newcomer-waits-for-a-lost-machine` passes.
