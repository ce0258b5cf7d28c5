# Copies by the standby path

## The problem

A phone left a path only when its own packet met silence. So when Wi-Fi died with its interface up, an update waited for the phone's next ping or
keep-alive, beside a validated cellular path that the backend never used. The simulator reported that no promise was broken.

## The rule

The backend's data is late when none of it has been acknowledged for 150 ms, or for twice the path's least round trip and 50 ms. The backend then sends the late
messages and a PING to the standby (`paths/lateness.rs`). A phone that gets data there, in the newest packet that it has seen, moves there.

- **P6 and P7 hold,** since that address has answered a challenge within 25 s. The send gate checks it, and so does the tests' server, from the wire.
- **P9 holds,** since the standby has an ID of its own already.
- **A large update needs no copy.** The PING moves the phone, the phone moves the backend, and [the switch](what-a-move-leaves-in-flight.md) sends what is missing.
- **No frame is new.** An older phone reads the copied message, and takes the PING for a sign of loss.
- **A busy fleet copies nothing,** since its lateness is its own.

| Virtual clock | Before | After |
|---|---|---|
| `failures/silent-wifi.toml`: update p99 / p99.9, ms | 8,430 / 9,839 | 210 / 332 |
| The same with 300 phones and real processes | not run | 228 / 369 |
| `failures/depot-fade.toml`: update; ping; photo, p99 | 8.3; 1.3; 8.8 s | 0.73; 1.0; 8.2 s |
| `handover/standby.toml`: excess p99.9; update p99, ms | 30; 360 | 31; 360 |

The tests hold a quiet phone, with a dead or rebound path, to 190 ms for 1 kB, 300 ms for 20 kB and 400 ms for 64 KiB.

## Choices

- **The wait goes by the least round trip.** A fixed 150 ms would copy every message on a path of 350 ms, and move the phone each time. The smoothed round trip grows as a path fades, which is when to leave.
- **Any acknowledged data restarts the wait.** If only an empty flight did, a steady download would always look late.
- **Only an address whose last packet held no data is a standby.** At first any validated address was, including moves that had been overtaken. In `many-moves.toml` the fleet then grew by 11 kB, against 2 kB.
- **A copy that a later packet has overtaken moves nobody.** That keeps a phone off a slow standby after a brief loss.

**Cost.** Two losses in a row on a healthy Wi-Fi can put a phone on cellular for a second. So can someone who sees the backend's packets and races one to the standby's address.

## A first attempt at leaving

[The design that followed](leaving-a-poor-path.md) replaced this. The phone still returned a second after leaving, if one challenge was answered. It waited two rounds before it took the standby for its own messages, and longer as the path slowed.
[A patch](leaving-a-poor-path.patch) tries three changes, chosen by the bits of `X`. These are p99 in `depot-fade.toml`, whose goals are 0.3, 0.4 and 3 s.

| Change | Update, s | Ping, s | Photo, s |
|---|---|---|---|
| None | 0.73 | 1.04 | 8.2 |
| 1: stay away for 4, 16 and 60 s after relapses | 0.61 | 0.91 | 8.0 |
| 2: wait at most twice the standby's round trip | 0.84 | 0.59 | 6.1 |
| 4: take the standby in the first round | 0.81 | 0.68 | 6.6 |
| All three | 0.40 | 0.43 | 5.1 |

It was left out because it leaves without measuring the standby's rate. Where cellular is the worse link, that would hold a photo there for up to a minute.
