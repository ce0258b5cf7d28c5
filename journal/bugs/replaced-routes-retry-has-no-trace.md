# Four kinds of retry show a replaced route after its replacement

**Found by** the independent test of the fix for updates.

**Kind:** a wrong answer, which a895c637 gives too. **It takes** a retry with other headers, and no fault.

The promise, in [Keep an update](../../docs/away.md#keep-an-update): a retry may add, drop or change `Homing-Keep` and `Homing-Key`, and one that is replaced is never shown after its replacement.

**Steps and result.** Route 2 replaces route 1, and is shown. Each of these retries of route 1 is then shown too, and answered `read`.

| The retry | Cause | Case |
|---|---|---|
| Drops `Homing-Key` alone | `Keys::restore` and `Agent::trace` look only at plain updates | `replaced-route-is-shown-without-its-key` |
| Changes `Homing-Key` | The same | `replaced-route-is-shown-under-another-key` |
| Drops both, after route 1's own `Homing-Keep` has run out | The backend's memory and [the trace](superseded-update-is-shown-after-a-restart.md) end then | `replaced-route-is-shown-once-it-has-expired` |
| Drops both, after the driver's former phone read route 1 at once | `Retire` leaves no trace, and no backend remembers one that was read | `replaced-route-is-shown-on-the-next-phone` |

In the first two, route 1 had already been answered `superseded`.

**Cause.** The record of an update's key was a cache that each arrival loaded whole, so it had to be small, brief and used only by plain updates.

**Fix.** One rule: an update is replaced once any key that any try had has a higher mark, and the ledger decides that.
Every try with a key that is kept, refused or read leaves a trace, which lasts a week past its expiry. `Keep` and `IsReplaced` look it up by the update's sender, sequence and body.
A mailbox's reading now gives only the range of each sender's traces. An update above that range, as nearly every plain one is, never waits for the ledger. Those that do are asked about at once, and go on in their order.

Marks and traces now lie under a suffixed driver with a true expiry. So no reading of a mailbox passes over them, and backends of 0.3.0 no longer delete them.

**What was weighed.** With no record for each update, a backend could only refuse every plain update below a keyed one, which [was tried](kept-update-swallows-an-offline-one.md).
The backends' own memory of keys looked redundant, but only it covers an outage of the ledger, so it stays.

**Cost.** A row for each update with a key, for a week. A plain update at or below its sender's highest keyed sequence costs a read. While the ledger is away, one among those sequences is `unknown`, unless a backend remembers its key.

**What is left.** If the first try was lost before any record of it was made, the retry has the same bytes as a new plain update, so no node can tell.
The rest is a choice. A retry that drops its key is still shown if it comes over a week after the expiry, if only backends of 0.3.0 handled the first try,
or if no backend remembers that try and the ledger missed it or has not answered since the driver arrived. Refusing the last would stop all updates to such drivers in an outage. The expected failure `replaced-route-is-shown-to-an-arrival-in-an-outage` shows it.
One that changes its key is shown if the ledger has yet to learn that this phone has the replacement.

**Tests.** The four cases above, `superseded-update-is-shown-after-many-routes`, `plain-updates-below-a-key-keep-their-order`, and the ledger's `a_key_keeps_its_highest_sequence`.

**An independent reading.** The ledger's changed test is as strict as before, since its three bodies under one sequence must each find their own key. The argument about a lost first try holds.
The list of what is left lacks one case. A backend of 0.3.0 that has the phone shows such a retry, whichever backend handled the first try. The expected failure `released-backend-shows-a-replaced-route` shows that.
The fix also [stops some plain updates while the ledger is away](ledger-outage-stops-a-plain-update.md).
