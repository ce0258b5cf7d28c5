# A queue full of updates refused renewals and receipts

Status: fixed

**Found by** a model's reading of the loops that can keep a fleet down.

**Promise.** The trouble ends when its cause does.

**How it showed.** Two backends were offered 2,500 kept updates a second, beside a ledger that could take about 800. Both failed to renew their leases, and only 262 photos of 1,000 got receipts in 20 s.

**Cause.** Leases passed other requests only once they were in the queue. The queue also served the oldest first, and so began each request just as its caller gave up. A statement's timeout dropped the connection, and a slow server then had to take a login too.

**Fix.** Each kind of work has [a lane of its own](../lanes-to-the-ledger.md), and a queue that stands refuses whatever has waited for half of its time. A statement's timeout keeps the connection.

**Cost.** Up to 5,120 requests can wait for each part, where 2,048 could.

**Test.** `a_full_lane_refuses_nothing_in_another` and the tests of `lanes.rs` in homing-ledger, and `ledger-slow-statement-costs-no-login`.
