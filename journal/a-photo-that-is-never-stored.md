# A photo that is never stored, and an update that is read twice

**Photos.** A refusal does not say whether the store has failed or cannot take that one photo. With one pause for all, and the oldest
photo first, one such photo let only 2 of 9 others through in 155 s. One of 8 MB filled the disk queue's memory, and let none through.

| Option | Why not, or why |
|---|---|
| A pause for each photo | In an outage, a backlog of 100 sends 100 photos a minute over the radio |
| Give a photo up | It may be the only proof of a delivery |
| One pause for first tries and one for retries, with a refused photo sent to the back | Chosen. 20 photos behind a stuck one have their receipts within 3 s, and an outage costs at most 14 tries in five minutes |

The disk queue takes a photo back after five failures, so that others can be loaded. Many stuck photos in a row still look like an
outage, and can hold a new one for up to 75 s. After an outage, photos are no longer in their first order.

**Updates.** A phone remembered its last 1,024 IDs, so a busy sender pushed a quiet one out, and the quiet one's retry was shown again.
It now also keeps each sender's last ID to leave that list.

The record of an update is written before the application has it, and synced before the backend hears of it. Syncing first would block
the application's thread, and a loss of power would then drop an update that is later called read. As it is, a loss of power before the
sync ends shows the update again, and nobody had been told that it was read.
