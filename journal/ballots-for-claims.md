# Ballots for claims

**Problem.** With [claims alone](one-photo-without-create-if-absent.md), two writers that died with different photos blocked a delivery. Each
might have seen itself alone, and its copy could arrive at any time.

That entry rejected rounds, because a paused writer could still fill the photo's key. This was a mistake. A writer copies only a photo
that has been chosen, and every later ballot chooses the same one, so a late copy writes the same bytes.

**Design.** It is Disk Paxos on objects that are written once. A writer opens a ballot with an empty object and lists. It claims the photo
of the highest ballot's claim, or its own, and lists again. If it saw no higher ballot, it copies. The opening comes before the list that a
writer made anyway, so a photo costs one more small request.

| Option | Verdict |
|---|---|
| Claims that expire | A writer that was paused for longer would overwrite a photo with a receipt. |
| A mark after the claim, and a third list | It is as safe, and costs two more requests. |
| Copying a rival's claim on the server | The source may be a write that is yet undone. It is read and put, one at a time in a process. |

**With 0.2.0 in the fleet.** Its writers skip a name with no dot, so they do not see ballots. They take a claim in the new form for
another photo's, and give way. A ballot may not choose against a standing claim of theirs. So of two writers of different kinds, the one whose
claim was confirmed last sees the other's, as before. A claim takes the spelling of one of theirs for the same photo. Without that, the
independent test of this change showed that two deaths made them refuse the one photo as if it were two.

The task that repeated a failed copy or void for an hour is gone, since no claim can block a ballot. It had been a hazard too: it could
overwrite a photo [long after the read that allowed it](bugs/front-404-overwrites-photo.md).

The model runs 20,000 seeds of delays, failures, erasing puts and deaths, and 20,000 with both kinds of writer. It finds two photos as soon as
either check after the second list is taken out.

## Votes

At first the claim was also the ballot's vote, so every ballot sent the photo and kept a copy. [Writers duelled](bugs/resent-photo-duels-with-itself.md), and [retries filled the bucket](bugs/retries-fill-a-bucket-with-claims.md).
A vote is now an empty object that names a digest, and only votes choose the photo. A claim just holds the bytes.

A writer votes only once a claim of that photo is confirmed. So any vote can be carried on, and a vote in a claim's own ballot tells later writers that the claim is safe to copy.
Where the service refuses creates, any listed claim serves, since no write there is undone. Votes name the digest, so only progress depends on that.

| Option | Verdict |
|---|---|
| One key for each digest | A second put that fails can erase the first on Garage. |
| Empty claims, with the bytes under another name | A writer of 0.2.0 would carry an empty claim on as the photo. |
| Using an old claim for a repeat | An operator may be deleting it during the copy. |

A ballot's claim is never made void, since another writer may be voting for it, and it is what holds a writer of 0.2.0 back. So if two different photos were claimed and neither was put in place,
a backend of 0.2.0 refuses that delivery until a newer one has settled it.
