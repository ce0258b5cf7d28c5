# One identity for each update

**The problem.** [Kept updates](kept-updates.md) used one number for two jobs. A slot told repeats apart, and it gave the order. So a retry that added `Homing-Keep` was another update.
And only a phone knew that a route was replaced, so the driver's next phone could be shown the old one. Independent tests found both.

## On the phone

| Option | Why not |
|---|---|
| Say that a retry needs the same headers | The manual advises the change, and it is what a dispatcher wants after `offline`. |
| Give kept updates their sender's ID | Released apps would let a plain update supersede a kept one, which is then lost. |
| **Send the identity after the slot** | Chosen. Released apps ignore it. |

The identity takes a second record in the phone's file, with the same count. A wider record would have needed the file rewritten, on a disk that may be full.

I first accepted that two updates could no longer share a sequence under different keys, since the manual never allowed it. But it had worked, and now [lost one silently](bugs/updates-of-two-keys-share-a-sequence.md). So the body's digest must match too.

## In the ledger

A key's *mark* holds its sender and its highest sequence. A keyless slot needs none, since its sender can be worked back from it.

| Option | Why not |
|---|---|
| A new table | Every running ledger would need a migration, by a role that may change the schema, before its first new backend starts. |
| Empty the update's own row | The sender has no column while the update waits. Released backends take any `has_key` but 1 for no key, so it cannot go there. |
| **A second row of `kept`, which has always expired** | Chosen. Released backends never send it. They did delete it, so it [later moved under a suffixed driver](bugs/replaced-routes-retry-has-no-trace.md), beside each update's trace. |

My first plan only made `Keep` obey the mark. But an update goes to a connected phone first, and a new phone would show the old route and call it `read`.
Reading the marks with each mailbox misses a replacement that the driver's other phone reads afterwards, unless each such update has a roll call. So the ledger is asked first.
If it gives no answer in 1 s the update goes on, since an outage must stop no update, and `read` is still true.

## What no node can know

- **An app without a folder** shows a retry again after a restart. [That has its own proof](bugs/restarted-app-shows-an-update-again.md).
- **Two phones may both show an update.** Phone A is sent it and falls silent. In one run A died first, and in the other it showed the update and then lost coverage. The fleet has heard the same in both.
  It must go on to phone B in the first, and so it does in the second. If B had read a higher sequence, it says `superseded` in both, which is why a request that has gone to two phones is told `unknown` instead.
- **An update without a sequence may show after a later one.** In one run a dispatcher sends X, gives it up and sends Y, and NATS holds X back. In the other it sends Y and then X. Every backend gets the same bytes at the same times.
- **A plain update that was `superseded` shows if it is sent again with `Homing-Keep`.** In one run the dispatcher got that answer, and in the other the answer was lost. The phone and the fleet see the same.
  If the driver is away by then, the retry is `kept`, which promises a showing in the second run. This one is a choice of cost too: a commit before each `superseded` would let the ledger refuse the retry in both. [Within one session, the backend now refuses it](bugs/superseded-update-is-shown-once-it-is-kept.md).
- **A backend that has lost the ledger** cannot tell an outage from a run in which a backend that it has never heard keeps updates for its drivers. That takes a new backend on the far side of a split of both NATS and the ledger, with every older one on this side.

Two backends could pick the same microsecond for an update without a sequence, which gave a false `read`. Now 16 bits of a picked number are those of the backend's lease, and 34 count its picks.

## An independent reading

The arguments about two phones and about updates with no sequence hold, since an update must go on to the next session, and since only a dispatcher knows the order in which it sent.
The one about an app with no folder shows only that nothing gives exactly once: a record in the ledger could give at most once, and could stop a retry being called `superseded` after another phone had the first try, so those two are choices of cost.

The expected failures `unnumbered-update-follows-a-later-one` and `superseded-update-is-kept-for-the-next-session` show what neither a phone nor a backend remembers.
