# Ages and wrong clocks

**The problem.** Clocks may show any time, and a deletion by age cannot be undone. It lost photos when [the command's clock was fast](bugs/delete-by-age-trusts-the-commands-clock.md), and when [the ledger's had been slow](bugs/slow-clock-dates-a-receipt-for-deletion.md). Both are a jump ahead between the dating and the deletion. A folder's own ledger has one machine, and so no second clock to ask.

**The choice.** There are three rules, and none changes what is stored.

1. An age is counted from the slowest clock at hand.
2. A receipt is not dated before the latest one. Otherwise a slow clock would hide it among old receipts.
3. A long stretch with no receipt adds to no age, since every large jump leaves one.

Unless it says otherwise, each of these options was only reasoned through.

| Option | Why not |
|---|---|
| Count by the ledger's clock alone | It is as much one machine's as the command's is, and in a folder it is the same one. |
| Refuse if the two clocks differ | It erases nothing, though the slower clock is safe to go by. The command erases that much, and then reports the rest. |
| Never let the ledger's clock go back, for any purpose | Tokens are judged by it. One command with a fast clock would expire them all, for as long as it was wrong by. |
| Rule 2 with no exception | One receipt from a clock that was 70 years fast would date all later ones. So a burst of up to 4 days that stands 30 days apart is ignored. If that guess is wrong, it takes only the burst's length off an age. |
| Count on from the latest receipt at full speed | It was built first. A clock that was rightly set back then never catches up. |
| Hold the date still until the clock catches up | Days of receipts would share one date, by which lists are paged and the newest photo is found. So dates run at half speed. |
| Ignore all that is 30 days ahead, if some receipt lies in the past | It was built first, and lost a photo when a slow clock landed between a trial and the real use. |
| Take the latest date inside each claim | Claims commit side by side, so its three statements could see three dates. The key already has a time that is counted on by a monotonic clock. |
| Record each run of the clock, with its length by the monotonic clock | It alone would be exact, and would count idle time. It needs a new table that follows moves, splits and restores. |

**What is left.** A jump that is shorter than a long stretch [passes for idle time](bugs/short-jump-of-a-clock-erases-a-photo-early.md). For 90 days that is 9 days, and a seeded test holds it to that bound. Several such jumps add up.
So do the bursts that a slow clock passes over, in a store that is used only in bursts a month apart.
