# Backends gave receipts from a bucket that was still being restored

Status: fixed

The independent test of the store's proof found it. A rescued bucket was copied in key order into a new service at the old address.
The steps and the label arrived before the photos, so backends resumed, and a delivery got a second receipt for a photo that the copy then overwrote.

**Cause.** A step stands for the photos before it only in a store that is whole, and nothing told a bucket from its copy.

**Fix.** A trail's name begins with its bucket's *origin*, which is the time when the label was written. In a bucket of another origin its steps do not count
until `homing photos create` has accepted that origin. A backend that remembers a step also takes a folder with no label for a copy, and does not label it.
Keeping the time in the label was set aside, because release 0.2 could not read that label. An object beside the label was too, because a copy may not have it yet.

**Tests.** Every story of the model ends with `rescue`. See also `a_copy_whose_label_has_yet_to_arrive_is_no_store` and `a_running_fleet_goes_on_when_its_bucket_is_labelled_anew`.

**Cost.** A whole copy of a bucket needs `create` too. A settled fleet makes no more requests.

**What is left.** A copy into the old bucket or folder that leaves its label alone, or one that keeps write times, has the old origin. That cannot be fixed. Once the steps have arrived, such a copy has the same keys, bytes and times as the whole store
from which an operator has deleted old photos. The manual allows that, and the fleet must go on serving from it. No request tells the two apart.
Nor would a list of photos on the backends, since it would name the deleted ones too.
The manual says to stop the backends for such a copy, or to copy the steps last. `faults/run restore-under-way-gives-receipts` shows it. Steps of release 0.2 have no origin.

Nor can `homing photos create` tell that a copy is whole. One that has paused holds the same objects as a whole backup from which photos were deleted, which the command exists to accept.
`faults/run create-accepts-half-a-copy` shows that.

**Since [the ledger](../receipts-by-ledger.md).** A half-restored bucket cannot give a delivery a second photo, since the ledger has the first one's digest. `restore-under-way-gives-receipts`, `create-accepts-half-a-copy` and `unheard-receipt-lets-a-rival-in` pass.
