# Four kinds of retry still show a replaced route after its replacement

**Found by** the independent test of the fix for updates.

**Kind:** a wrong answer, which a895c637 gives too. **It takes** a retry with other headers, and no fault.

The promise, in [Keep an update](../../docs/away.md#keep-an-update): a retry may add, drop or change `Homing-Keep` and `Homing-Key`, and one that is replaced is never shown after its replacement.

**Steps and result.** Route 2 replaces route 1, and is shown. Each of these retries of route 1 is then shown too, and answered `read`.

| The retry | Cause | Expected failure |
|---|---|---|
| Drops `Homing-Key` alone | `Keys::restore` and `Agent::trace` look only at plain updates | `replaced-route-is-shown-without-its-key` |
| Changes `Homing-Key` | The same | `replaced-route-is-shown-under-another-key` |
| Drops both, after route 1's own `Homing-Keep` has run out | The backend's memory and [the trace](superseded-update-is-shown-after-a-restart.md) end then | `replaced-route-is-shown-once-it-has-expired` |
| Drops both, after the driver's former phone read route 1 at once | `Retire` leaves no trace, and no backend remembers one that was read | `replaced-route-is-shown-on-the-next-phone` |

In the first two, route 1 had already been answered `superseded`.

**Open.** A retry with the first try's headers is safe, so the manual could ask for those.
