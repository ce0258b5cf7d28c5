# Steady revocations were answered `unknown` beside a gateway and a lapsed backend

**Found by** the tester of the fixes to revocations. It was never released.

**How it showed.** One of two backends lost the ledger and kept NATS, a third had no `[dispatch]`, and five drivers were revoked each second. In two runs, 6 and 28 of 100 got `revoked`. About half should, since the lapsed backend takes the others.

**Cause.** `revoked` [waits for a lapsed backend](slow-ledger-lets-a-lapsed-backend-serve.md) whose last heartbeat showed another list, and the list changed faster than heartbeats came. That backend had answered each revocation's roll call, but this was forgotten while the answer waited for the gateway.

**Fix.** A revocation remembers which backends with no lease answered its call, and does not wait for those.

**What failed.** The first fix remembered them only if every courier on the roll had answered too. A backend with a store and no `[dispatch]`, or one that has lost NATS, is such a courier and never answers, so that fix did nothing for this very case. The case passed by the heartbeats' luck, and then failed in CI. Twelve runs side by side confirmed 5 to 48 of 100, and nine failed. With the present fix, twelve such runs all pass.

**Tests.** The case of this name, whose count without the fix depends on how the heartbeats fall. The story `a_lapsed_backend_that_answers_calls_holds_up_no_revocation_beside_one_without_nats` needs no luck: all of 200 revocations must be confirmed, on each of eight seeds. It fails with the first fix.

**Cost.** None.

**An independent reading.** A backend merges and enforces a call's revocations before it answers, and no other question shares a call's number, so its answer does prove that it has them.
Forty drivers on a lapsed backend were revoked beside a gateway, in four runs: at rest, and while that backend lost NATS, while it was paused, and while the ledger was paused. None got an echo after its `revoked`.
