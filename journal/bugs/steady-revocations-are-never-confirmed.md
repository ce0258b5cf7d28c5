# Steady revocations were answered `unknown` beside a gateway and a lapsed backend

**Found by** the tester of the fixes to revocations. It was never released.

**How it showed.** One of two backends lost the ledger and kept NATS, a third had no `[dispatch]`, and five drivers were revoked each second. In two runs, 6 and 28 of 100 got `revoked`. About half should, since the lapsed backend takes the others.

**Cause.** `revoked` [waits for a lapsed backend](slow-ledger-lets-a-lapsed-backend-serve.md) whose last heartbeat showed another list, and the list changed faster than heartbeats came. That backend had answered each revocation's roll call, but this was forgotten while the answer waited for the gateway.

**Fix.** A revocation that waits for a gateway remembers which backends with no lease answered its call, and does not wait for those.

**Test.** The case of this name. Without the fix, its count depends on how the heartbeats fall.

**Cost.** None.
