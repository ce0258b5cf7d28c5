# Each reading of a mailbox can scan every driver's kept updates

Status: fixed

**Found by** [the depot](../the-depot-after-a-fault.md) of 187,500 phones, in one of its runs with a fifth of the backends killed.

**How it showed.** PostgreSQL went from 3 cores to 10 for 55 s, while it ran fewer statements. One reading of a mailbox took 2.9 to 4 ms, where 0.016 is usual, and there were 3,000 a second. Updates were read at a third to four fifths of their rate, and almost no photo was stored. It ended at a stroke, probably when PostgreSQL next analysed the table.

**Cause.** Three statements ask for one driver's updates that have not expired. PostgreSQL can find those by the driver, or by the index of expiries, which has every driver's. It takes the second if its statistics say that hardly anything expires later than now, and a backend keeps that plan.
So a fault makes updates wait, each waiting update makes every reading slower, and slow readings make more updates wait.

The run's plan was not captured, and nor were the statistics that led to it. But the table has no other index, and statistics of expired rows give that plan every time.

**Fix.** Those statements compare `expires_us + 0`, which no index serves. It costs nothing, and needs no migration.

**Elsewhere.** The other statements that use an index of times mean to. One exception is an import's look at `barred`, which is small.

**What failed.** Tables that were new, empty, emptied or just grown all gave the right plan, so the test uses expired rows.

**Test.** The case of this name counts the rows that PostgreSQL fetches. Three drivers' updates took 60,010 before the fix.
