# On Garage, one read that reached another bucket overwrote a confirmed photo

Status: fixed

The independent test of the store found it. A proxy sent one read of a photo to an empty bucket, and every other request to the store. Where the delivery's claims had been deleted, a second photo
replaced the first and got a receipt, in ten runs of ten. Where they were kept, one list had to stray too, and it showed in five of ten.

**Cause.** A writer believed an empty answer from any store. The checks of the store are other requests, so they passed. A claim that strayed was also taken as stored, and its writer voted for bytes that the store lacked.

**Fix.** An answer shows that something is absent only if it also shows what the writer has just written, which one store alone has.

- A list of the claims must show the writer's ballot, or its vote. If it lacks the claim, the vote is made void, and the next ballot sends the claim again.
- Where the service would overwrite, the writer copies its ballot to a *bookend*, whose key is the photo's with `!` and the ballot. One list must show the bookend and no photo. The bookend is then deleted.

**What was set aside.** Reading twice only makes the loss rarer. Having operators keep the votes does nothing for the deliveries whose claims are gone.

**Cost.** On a service such as Garage, a new photo takes a copy and a list more in a row, and a deletion. That list [asks for one key](new-photo-lists-a-thousand-keys.md). The change in rate was not measured.
A backend that dies meanwhile leaves an empty bookend in `v1/photos/`, which `list` and `import` pass over.

**What is left.** Both of these come from reading the code. A read that finds the writer's own photo is still believed, so a second store that already holds the rival can mislead it, as [a mirror](address-alternates-between-stores.md) can.
If a claim strays and its writer fails between its vote and the next list, only that photo can settle the delivery, until its claims are deleted.

**Tests.** `faults/run stray-read-overwrites-a-photo`, `stray_requests_overwrite_no_photo_that_has_its_claims`, `stray_requests_overwrite_no_photo_whose_claims_were_deleted`,
`a_stray_list_hides_no_vote_for_a_chosen_photo` and `a_claim_that_strays_is_sent_again`.

The model's planted fault, in which lists lag, now hides only other writers' keys, since a writer refuses a list that lacks its own.
