# Just after an import, a slow clock still dates a new photo for deletion

Status: fixed

**Found by** a model's test of [the fix for slow clocks](slow-clock-dates-a-receipt-for-deletion.md). It breaks P10.

**How it shows.** A folder whose last photo is 100 days old is imported. Before any further receipt, the backend starts with a clock that is 95 days slow, and gives one. Once the clock is corrected, `delete --before 90d` erases that photo of today, and exits with 0.

**Cause.** `ReadDate` takes the last event for the last commit, and believes a clock that is within 30 days after it. An imported photo's event has that photo's old date. By reading, one receipt of a cf46680e backend under a slow clock does the same.

**Fix.** The last event excuses only what the exception was made for, which is one burst ahead of the clock. If any receipt lies between that event and the burst, the event was not the last commit, and shows nothing. That also covers the events of a repair and of a repeat that fills in headers, which have old dates too. It costs one more look in an index at each reading of the date.

**What is left.** A store whose receipts since the old photo all lie within 4 days looks just like one that met a fast clock. That is [the exception for bursts](../ages-and-wrong-clocks.md).

**Test.** `slow-clock-after-an-import-loses-a-photo`, and `an_old_photos_event_bears_no_slow_clock_out` in homing-ledger.
