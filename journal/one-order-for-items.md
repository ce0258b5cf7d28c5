# One order for items

**The problem.** Four places decided the order of items: the folder's queue, the phone's list, each session's streams, and the backend. Independent tests found five ways for an item to pass an earlier one, each where two of those met.

## On the phone

| Option | Why not |
|---|---|
| Tell the list the highest rank that waits on disk | Two orders remain, each with its own rules for retakes and for items that have failed. |
| **The list has every item, and asks for bodies** | Chosen. The folder's order went, and so did the kind of item that gave up after five tries to free its memory. |

## After a refusal

An outage must move nothing, and an item that the store will never take must hold up no other delivery. The phone cannot tell those apart by trying: if item 1 fails and item 2 is stored, the outage may have ended in between.
The backend knows whether its whole store is in trouble, so it says which. Released apps take any new code for a failure of the store, and try again.

An item that has failed by itself takes the rest of its delivery with it. Otherwise a marker would say that a delivery is complete while its video is over the quota.

## Items that are already on their way

Up to 16 items are sent without waiting. When one is refused, the backend must refuse those behind it, including any whose first packet has yet to come. It must not refuse those that the phone began after it knew.

| Option | Why not |
|---|---|
| Refuse the streams that have come so far | One more may be on its way. This is all that can be done for released apps, and it is done. |
| Refuse everything until the same item comes again | It may be stored on another session, or cancelled. Then each later item is refused once, and a released app pauses for up to a minute each time. |
| Send one item at a time | A backlog would take a round trip and a commit for each. |
| **Each heading names the streams that it follows** | Chosen. The backend remembers its last 32 setbacks, and needs no rule for when one ends. |

A plain photo that follows another now takes a long heading, with 8 bytes for each stream that it names. Backends of the last release ignore the new field.
