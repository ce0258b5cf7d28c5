# Items

**The problem.** The queue took one bare photo for each delivery. In a trial app a stop's status had to pose as a photo. It waited 21 s behind three real ones
at 2 Mbit/s, and dispatch had to fetch it from the bucket.

**The choice.** A photo is an item with no name. One heading carries the name, the headers, the order and [the resumption](resumed-uploads.md). A plain photo's first try
keeps the short heading, so it works with every release and needs no negotiation. An earlier backend calls a long heading malformed, and the phone then keeps the item.

The options below were weighed, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a small body goes | In the receipt's row. It needs one commit, and no place among the writes. | In the bucket too. `recover` could then rebuild it, but a write alone can take the 50 ms allowed. |
| Where headers go | In the row, which the event reads. Erasing an item erases them from its event. | A second object doubles the writes. Metadata has no counterpart in a folder. |
| Other headers, same body | `Conflict` | A receipt would silently drop a correction that is only in the headers. |
| How a backend knows the order | The heading lists the streams that it passes. | Sending the priority. A photo's own heading can wait behind 16 kB of the last photo, which is 0.5 s at 250 kbit/s, and until then nothing could pass it. |
| The row's key | The delivery, the byte 0xff and the name | NUL as the separator is legal in a delivery's ID. Another column widens every index entry. |
| A cancelled item | It gets no outcome. | A new refusal would break apps that list the refusals, and could not promise that nothing was stored. |

**The result.** On a virtual link of 2 Mbit/s and 60 ms, with three photos under way, each of 47 small items had its receipt within 110 ms. On real processes with PostgreSQL,
behind a photo at 1 Mbit/s and with no added delay, twenty took 4 to 27 ms.

**The cost.** If the ledger loses commits, `recover` gives stored items their receipts back without their headers, and cannot bring small items back.
