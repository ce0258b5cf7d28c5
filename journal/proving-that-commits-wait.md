# Proving that commits wait for a standby

**The problem.** PostgreSQL's commits wait for a newly named standby only once its checkpointer has read the settings, which it does not during a checkpoint. No setting shows that, and [receipts were lost so](bugs/receipts-skip-a-newly-named-standby.md).
So a session must see one commit wait, when it connects and after each reload. A server whose commits do not wait must never pass, and a miss should cost only time.

The first proof had a second connection look for the wait `SyncRep`. It missed, and [refused sound ledgers](bugs/sound-ledger-is-said-to-skip-its-standby.md).

## The choice

A session ends an empty transaction by cancelling itself, with `pg_cancel_backend(pg_backend_pid())`. If nothing takes the cancel up, it is still pending in the commit. A commit that joins the queue of waiters then leaves it at once, with a warning from the function `SyncRepWaitForLSN`.
Nothing else gives that warning, so the proof cannot pass falsely. An ordinary commit under the same settings follows, and brings all earlier ones to the standby.

Some luck remains, since a commit does not wait if the standby has confirmed it already. `remote_apply` makes that rarer. Tries hit 99.9% of the time on four cores, 67 to 98% on one, and 2 to 22% on one beside spinning programs.
A miss is repeated after 10 ms. The session gives up after 4.5 s, which is several hundred tries nearby, and never before 20 tries, however far or stalled the server is. A backend then connects again.

## Logging takes the cancel up

The server looks for a cancel whenever it writes to its log. So the first form, a query with no rows, was never seen to wait under `auto_explain.log_min_duration = 0`, and only a superuser can turn that off.

The second form runs no query. It passes the cancel as the argument of `EXECUTE`, to an empty statement, which only the protocol can prepare. But `pgaudit` logs the end of `EXECUTE`. So the tries take turns.

These are the hits in 200 tries by a plain role. PostgreSQL 15, 17 and 18 agreed within 10%, and `pgaudit` 1.7 and `pg_stat_statements` were tried on 15.

| The server | In a query | In an argument |
|---|---|---|
| Defaults, or `pg_stat_statements` | 200 | 200 |
| `auto_explain` for every query, with or without the logs of statements and durations | 0 | 200 |
| `pgaudit.log = all` | 200 | 0 |
| `pgaudit` without `misc`, and with `log_rows` or `auto_explain` | 0 | 200 |
| `pgaudit.log = all`, with `log_rows` or `auto_explain` | 0 | 0 |
| `log_min_messages = debug5` | 0 | 0 |
| A standby named while the checkpointer is stopped | 0 of 3,000 | 0 of 3,000 |

## What it costs

- The two kinds of server that hit with neither form are refused, where the watcher could pass them. The message names the settings, which can be changed for one role.
- The user needs `pg_cancel_backend`, which everyone has unless it is revoked.
- The server logs "canceling wait for synchronous replication" at each login and reload.
- A server that does not wait gets up to 100 empty commits a second from each backend.
- PostgreSQL does not promise to leave the cancel pending. If a version stops, its ledgers are refused, and never passed.

It saves a login, and a query that spun on the primary. On one core beside two spinning programs, `photos list` took 0.28 s at the median and 0.71 s at worst in 134 runs. With the watcher's last form it took 0.38 and 1.85 s in 77. Neither failed there.

## What was set aside

| Option | Why not |
|---|---|
| Watch for longer, or without a pause | It is still sampling. cf46680e's watcher failed the busy case 42 times in 42 beside builds. With no limit on its commits it failed 10 in 11, and the cancel 0 in 20. Three seconds without a pause were never shown to be enough. |
| Keep the watcher for the servers that log everything | A second proof, which would seldom run and could still miss |
| A megabyte of log in each try, so that the standby is slower | Beside spinning programs it hit only 40 to 52%, and a server that does not wait would write it all. |
| Cancel in a `DO` block, or through a cursor | Only reasoned: PL/pgSQL looks for a cancel before each statement, its closing `RETURN` too, and a cursor's plan is logged as the commit closes it. |
| `statement_timeout` | Only reasoned: it is turned off before the commit. |
| `flush_lsn`, or the checkpointer's own waits | They need `pg_monitor`. |

Managed services, PostgreSQL 16, other extensions and translated messages were not tried.
