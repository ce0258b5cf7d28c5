# After one fault, a fleet that carried its kept updates with ease stays overloaded

Status: open

**Found by** a model's test of a depot under load.

**Promise.** The trouble ends when its cause does (P11).

**How it showed.** On cf46680e, three backends and a one-core ledger served 16,000 phones, with 5,300 kept updates a second. The ledger was 15% busy. NATS was then away for 5 s. Seven minutes later 61% of updates were `unknown`, and 5,700 photos waited for receipts. Killing two backends did the same, and plain updates did not.
That code has changed since, but the load has not been run again.

**Cause,** in that release. An arrival, or 3 s without NATS, marks mailboxes unread. Each update for an unread mailbox becomes a commit, and marks it unread again.
A backend reads 64 mailboxes at a time, each time behind up to 32 MiB of those commits. The ledger's full queue refuses leases and receipts too.

**What to try.** No fix has been made. Bound updates' share of that queue, and read mailboxes faster than commits mark them. With such a patch on cf46680e, three runs of three recovered in 25 to 50 s.

**Test.** None. It needs five cores to itself, and depends on their speed.
