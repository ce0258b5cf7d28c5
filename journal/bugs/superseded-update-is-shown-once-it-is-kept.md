# A plain update that was `superseded` is shown when it is sent again with `Homing-Keep`

Status: fixed within a session

**Found by** the independent reading of [the design of updates' identities](../one-identity-for-each-update.md).

**How it showed.** Ann reads update 2, and update 1 is answered `superseded`, which says that her phone will never show it. A dispatcher that has everything but `read` kept sends it again with `Homing-Keep`, and the phone shows it.

**Cause.** A phone compares a plain update only with plain ones, and nobody remembered the refusal.

**Fix.** The backend remembers the last 16 updates that the phone refused on its current session, and answers their kept retries `superseded` too. Nothing is committed, so no `kept` is broken.

**What is left.** A retry that comes after that session has ended, or after 16 more refusals, is kept and shown. Only the phone and the ledger outlast a session.

- **The phone must not refuse it.** In one run the dispatcher got `superseded`. In the other that answer was lost, the driver was away for the retry, and it was answered `kept`. The phone sees the same in both, and to refuse would lose a kept update in the second.
- **The ledger cannot take every refusal.** It would need a commit before each `superseded`. It makes about 8,300 a second, while plain updates have run at about 200,000 a second and a storm of retries can have most of them refused. Those commits would compete with receipts and leases.
  A budget of such commits would narrow the gap further, and was not built.

**Cost.** A hash for each refusal, and up to 384 bytes for a session that has had some.

**Tests.** `superseded-update-is-shown-once-it-is-kept`. The expected failure `superseded-update-is-kept-for-the-next-session` shows the rest.
