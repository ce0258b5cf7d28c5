# While the ledger or the bucket is away, each waiting photo is sent whole again and again

Status: fixed

**Found by** the depot's run of two million phones, whose ledger was lost for 195 s. Its workers then took 76 cores in place of 27, and stored nothing.

**How it showed.** With 40,000 phones and no ledger for 60 s, phones sent 235 MB a second in the last 20 s, where 47 are usual. Backends held 1.2 GB of photos. So an outage that should cost a fleet nothing but receipts multiplied its traffic, and each phone's data.

**Cause.** A backend takes a photo, waits 5 s for its store, and then defers it. After a pause the phone sent all of it again. The pauses double, but each second of the outage adds more waiting photos.

**Fix.** The rule for [a photo past its quota](photo-past-its-quota-is-sent-again-and-again.md) now covers a deferred one: its next try only asks. The backend holds that question as it held the photo, and asks for the body once its store is back.
Nothing that would follow the item begins meanwhile, since it would be deferred too. A question no longer costs the ledger a commit to end a draft that never began.

| 40,000 phones, and no ledger for 60 s | Before | After |
|---|--:|--:|
| Phones' MB a second in the outage's last 20 s | 235 | 38 |
| MB of photos in backends then | 1,210 | 185 |
| Cores then: of workers; of balancers; of the played phones | 1.39; 0.58; 2.48 | 1.08; 0.42; 1.83 |
| Seconds from its end until no photo waited | 36 | 47 |

Each column is one run on ten cores, without LTO. The second still made that commit.

**Cost.** The backlog clears later, since the photos that backends used to hold at the outage's end must now be sent. A deferred item of over 16 KiB takes one more round trip, and three readings of the ledger.

**What is left.** Apps of earlier releases still send the body each time. So does every app while a bucket gives its label but fails writes, as a full one does. A question then passes, because a repeat must still get its receipt.
To refuse at the heading was not tried again, since an upload's head start is larger than most photos.

**Test.** `photos_that_wait_for_the_store_are_not_sent_again_until_it_is_back` counts a phone's bytes on the virtual clock.
