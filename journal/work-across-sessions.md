# Carrying a phone's work across sessions

## The problem

The tokio client and the simulator's phone each had their own copy of the logic above a session, so the simulator did
not judge what phones run. Both lost the pings and updates that were in flight when a session ended. `send_update`
returned `Ok` 195 times for a phone that was gone. A second session makes all this harder, since two backends can then
hold the same ping, and both can send updates.

`protocol::Phone` is now the one copy. It has no I/O, and borrows connections through a trait of one method, which the
dialer and the tokio task each implement.

## How the phone learns that a backend has a ping

| Option | Verdict |
|---|---|
| An answer from the backend's application | Not built. It makes the backend's acknowledgement one that must itself be acknowledged, so a ping costs three datagrams in place of two |
| **The transport's acknowledgement, on a session that has been welcomed** | Chosen. It costs no datagram and no byte |

The transport acknowledges before the application reads, so a backend reads its control stream once more after a
close. A backend that dies in between loses the ping, but it would lose one that it had answered too: pings are never
on its disk. Pings are numbered by counting, and a number is sent only when a session's count would be wrong.

The new messages are kinds that older ends skip. A marked ping of a new kind would have been skipped whole by an older
backend, and lost without a sign. So the mark and the update's ID each go in a message before the plain one.

## Once and in order for updates

Only the phone sees every session, so it decides, and backends keep nothing. The caller names an update by a sender and
a sequence number. With a sequence number alone, one wrong and very large number would block a driver for good, and two
dispatchers would overtake each other.

An update is judged and answered when the application takes it. An answer on arrival would report as read what an
application that dies next never saw. The IDs go to a file without `fsync`, which covers the application's death and
costs one small write.

## Oldest photo first

These are 20 photos of 250 kB at 5 Mbit and 60 ms, on the virtual clock. One photo of 5 MB takes 8.50 s. The drain is at
500 kbit, with a grace period too short for the photo in flight. Each row is a change of one or two constants in
`protocol/phone/photos.rs`, run with `cargo test -p homing-courier --test carry -- --nocapture backlog drain`.

| Design | First receipt | Tenth | Last | Photos begun twice |
|---|---|---|---|---|
| All share the link, as before | 8.44 s | 8.46 s | 8.48 s | 20 |
| All begin at once, in falling priority | 0.57 s | 4.33 s | 8.51 s | 18 |
| Each waits for the last one's receipt | 0.57 s | 4.87 s | 9.70 s | 1 |
| **Each begins when 16 KiB of the last is left, in falling priority** | 0.57 s | 4.33 s | 8.51 s | 1 |

Priorities alone order the receipts. But every photo is then tied to the draining session and holds a stream and a buffer.

## A silent session

A photo on a silent session is copied to the new one and not moved, and the first receipt cancels the other. A backend
that wakes can then finish a photo that was nearly done. The old session is closed as soon as it has nothing left, so a
phone that only had a ping waiting does not come back to a backend that was merely paused.

## Tokens

The backend asks for a fresh token, since a phone's clock may be wrong and an idle phone should keep no timer. It ignores
a bad renewal and asks again. Closing the session would punish a phone whose new key has not yet reached this backend.
A revoked driver is closed with code 3 and not a new code, because older clients stop dialling only on 2, 3 and 4.

A limit on each driver's sessions was considered for memory and dropped: several uploads under one token would evict
each other for ever. The worker's budget is shared by driver instead.

## How it was checked

A property test runs the phone against three backends through random deaths, drains, pauses, store failures and loss.
It fails when the phone shows a late update, and when it does not resend pings; both faults were planted to see that.
One program, built against both this code and the last release, ran as client and as backend in all four pairings.
Each gave 3 updates, 3 pings and 20 receipts, and only the new backend refused a photo after the token's expiry.
