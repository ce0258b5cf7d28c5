# A second photo took a delivery in a bucket that was being restored

Status: fixed

The independent test of the operator's tools found it, in five runs of five on MinIO and on Garage. An empty or half-restored bucket stood at the store's address, and a phone sent another photo for a delivery
that had a receipt. That photo got no answer then. Once the restore was accepted, the delivery got a second receipt or had lost its first photo.

**Cause.** A backend checked the store between a write and its answer, and otherwise every 2 s. The write itself went to whatever had the address, and stayed there. A tool that skips the keys that exist kept it,
and `import` set the true photo aside. A vote alone does the same harm, since the next writer carries it on. A folder was told from a copy before each write, but not from an older state of itself.

**Fix.** Only the proven store decides which photo a delivery has. A check before a write cannot tell which store the write will reach, so a writer first leaves something harmless, then checks the store's identity
and its latest known steps, and then makes what counts out of what it left.

- In a bucket, the check follows the ballot, and the vote is the service's copy of that ballot. A second check follows the last read. After that the photo is the chosen one, and does no harm wherever it lands.
- In a folder, the check follows the draft, and the photo is that very file, renamed.

**What was set aside.** One check at the start of a write leaves a gap as long as the write. Letting `create` or `import` remove the photos that were written before an acceptance would take
confirmed ones too: a copy gives every photo a new time, and a store that is accepted while in use has true receipts.

**Cost.** A photo in a bucket takes four more small reads, or six beside other backends, of which one is in a row. One in a folder takes two or three more, and one more turn on a thread. No format changes.

**What is left.** A backend of release 0.2 makes no such check. A store that is rolled back in place keeps its identity, so only steps give it away, and a backend that has yet to hear of another's receipt
can still write there. That takes a snapshot from after this backend's own last step, which is at most a minute old while it runs. An exchange with the balancers inside every write would narrow that to a backend that is cut off. It was not built, since it would make every write wait for the watch.
The manual says to stop the backends in both cases.

**Tests.** `faults/run rival-slips-into-restored-bucket rival-comes-before-an-import rival-slips-into-a-snapshot`, `a_store_that_takes_the_address_during_a_race_gets_nothing_that_displaces_the_winner`,
which turns the address at any point of a race, and `a_store_that_goes_back_by_one_photo_gives_no_answer_until_an_operator_accepts_it` for a folder. `unheard-receipt-lets-a-rival-in` shows what is left, as an expected failure.

The new reads would have used up the losses of `one-lost-request-holds-every-receipt`, so that case now loses the first read after the write, and its two repeats. Its former trigger is the case `lost-check-holds-a-photo`.
