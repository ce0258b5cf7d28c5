# One phone's photos get their receipts in order

## The problem

The manual said that photos go one at a time, oldest first. Their bytes did, but up to 16 waited for the store at once. A marker of 20 bytes
that followed a photo of 1.6 MB was announced first in five of six runs.

## The rule

Order can be lost in four places, and each now keeps it.

| Where | Rule |
|---|---|
| The backend | Photos are written side by side, but only the session's oldest stream may commit. That counts a stream whose header was lost, which the store has never heard of. |
| Between sessions | A photo does not begin while an earlier one is only on another session. |
| The way back | Receipts come on separate streams, so the phone holds each until those before it have come. |
| The folder | Outcomes reach it on one channel. A set of tasks had delivered them in any order. |

## Costs, and what was rejected

One phone's small photos take one commit each, in a row. In a drain the link idles once, from the last byte on the old session until its receipt,
and for longer if that backend's store hangs.

Sending a photo only after the last one's receipt is simpler, but idles the link for a round trip and a write after every photo.

Order is not kept past a photo that the store has failed. A refusal does not say whether the store or that one photo is at fault, and
[a photo that is never stored](a-photo-that-is-never-stored.md) must not hold up the rest.

## When a silent session's photo is sent again

A balancer's doubt makes a session silent within a few hundred milliseconds, which would restart a photo at every short pause. So a photo
waits until the silence has lasted 2 s. The first try counted from the transport's report, which comes 0.9 s late when there is no doubt, and two tests
of recovery missed their 3 s. It now counts from the silence's start. A photo of up to 16 KiB costs no more than a ping, and moves at once.
