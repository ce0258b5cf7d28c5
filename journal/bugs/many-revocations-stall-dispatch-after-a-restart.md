# With over 16 MiB of revocations, a restarted backend stayed unready for minutes

Status: fixed

**Found by** a model's test of a depot under load.

**Promise.** After a backend is lost, `offline` and `revoked` are exact again within 15 s.

**How it showed.** On cf46680e, six backends had 400,000 revocations, and one was restarted. It was unready for 85 s. On b17a84e4, with four backends, it was still unready after 30 s. Two answers in three were not `offline` meanwhile, and NATS carried 776 MB.

**Cause.** A heartbeat with another digest made a backend ask for the sender's whole list, once a second. The outbox drops its oldest letters past 16 MiB, so the list never arrived whole, and other answers went with it.
The thread that was busy with those lists also drove the renewals, which brought 500 revocations each.

**Fix.** [Backends send each other only what differs](../comparing-revocations.md), and nothing while the ledger is bringing the list. The ledger's pages grow to 32,000.

**Cost.** With two million revocations, a backend that has missed one, and has no ledger, may wait 11 s to ask for it. Up to 200,000 it waits a second, as before. Beside a backend of cf46680e, lists that differ still travel whole.

**Test.** `a_long_list_of_revocations_crosses_nats_only_without_the_ledger_and_only_once` in homing-dispatch counts what is sent. `bench/ledger/revocations.py` times the restart.
