# Ages and wrong clocks

**The problem.** Clocks may show any time, and a deletion by age cannot be undone. It lost photos when [the command's clock was fast](bugs/delete-by-age-trusts-the-commands-clock.md), and when [the ledger's had been slow](bugs/slow-clock-dates-a-receipt-for-deletion.md). Both are a jump ahead between the dating and the deletion. A folder's own ledger has one machine, and so no second clock to ask.

**The choice.** There are three rules, and none changes what is stored.

1. An age is counted from the slowest clock at hand.
2. A receipt is not dated before the latest one. Otherwise a slow clock would hide it among old receipts.
3. A long stretch with no receipt adds to no age, since every large jump leaves one.

These options were reasoned through, and only the chosen ones were built.

| Option | Why not |
|---|---|
| Count by the ledger's clock alone | It is as much one machine's as the command's is, and in a folder it is the same one. |
| Refuse if the two clocks differ | It erases nothing, though the slower clock is safe to go by. The command erases that much, and then reports the rest. |
| Never let the ledger's clock go back, for any purpose | Tokens are judged by it. One command with a fast clock would expire them all, for as long as it was wrong by. |
| Rule 2 with no exception | One receipt from a clock that was 70 years fast would date all later ones. So one that is over 30 days ahead is ignored, if others lie in the past. |
| Take the latest date inside each claim | Claims commit side by side, so its three statements could see three dates. The key already has a time that is counted on by a monotonic clock. |
| Record each run of the clock, with its length by the monotonic clock | It alone would be exact, and would count idle time. It needs a new table that follows moves, splits and restores. |

**What is left.** A jump that is shorter than a long stretch passes for idle time. For 90 days that is 9 days, and a seeded test holds it to that bound. Several such jumps add up.
A slow clock that lands within an idle stretch of over 30 days in the ledger's past is taken for a sound one.
