# Just after an import, a slow clock still dates a new photo for deletion

Status: open

**Found by** a model's test of [the fix for slow clocks](slow-clock-dates-a-receipt-for-deletion.md). It breaks P10.

**How it shows.** A folder whose last photo is 100 days old is imported. Before any further receipt, the backend starts with a clock that is 95 days slow, and gives one. Once the clock is corrected, `delete --before 90d` erases that photo of today, and exits with 0.

**Cause.** `ReadDate` takes the last event for the last commit, and believes a clock that is within 30 days after it. An imported photo's event has that photo's old date. By reading, one receipt of a cf46680e backend under a slow clock does the same.

**What to try.** Nothing has been tried yet. Leaving out imported events would narrow it. An exact cure needs the ledger to record the time of its last commit.

**Test.** The expected failure `slow-clock-after-an-import-loses-a-photo`.
