# The last independent record

Someone who wrote none of the product recorded what clients sent and got back under load and faults, with the loads and checkers of [the fourth record](the-fourth-record.md), fresh seeds, one added rule (a driver's pings are in order across its app's runs) and a stricter one for `offline`.

The programs were debug builds of 182126c6, on a shared machine of 32 cores whose load was 30 to 130.
Four small fixes came after that commit.
**One new bug was found, and three apps' exits are unexplained.** In fleets that ran only this commit, no rule on data was broken: none was lost, repeated or foreign, and no node panicked.

## The runs

There were 57 records, with 786 faults and procedures, and 141 rules judged 360,448 cases. Most runs had 60 to 150 s of faults.

| Kind | Runs | Faults | Load |
|---|--:|--:|---|
| Depot: two regions, with variants for a split ledger, a folder, SQLite, wrong clocks and an upgrade from a895c637 | 14 | 552 | 30,420 uploads, 13,990 updates, 9,126 pings, 13,751 dials, 2,760 deletions |
| Air: ten phones on two recorded links | 9 | 76 | 1,750 episodes, 645 photos |
| Pressure | 5 | 46 | 5,291 uploads, 8,502 pings, 1,346 updates, 9,706 echoes and streams |
| Gateways | 3 | 112 | 9,519 connections, 7,893 requests, 3,023 uploads |
| Scenes: 13, twice each | 26 | 0 | None |

Beside those, the project's recorder played `chaos`, `small` and `zone-cut` twice each, at a fifth or a quarter of its load, with no violation. The third record's 54 scripted checks held. Three more runs of the air followed up flags.

Of the 141 rules, 138 caught a planted fault. One had no passing case to corrupt, and two had no case in the records that were planted.

## The new bug

[`verify` moves a sound photo's receipt to a key in a wrong bucket](bugs/verify-mends-into-a-wrong-bucket.md), if the address is turned just after it has read a spare copy. No bytes were lost, and the next `verify` mends it. Its case failed 4 times of 4, and passed both controls. It was then fixed.

## What was flagged

| Rule | Flags | Cause |
|---|--:|---|
| No phone dies | 2 | **Not explained.** Three apps on the bindings were gone amid mixes of trouble, with no panic, and no crash in the kernel's log. Their exit statuses were not recorded. They were in two runs at about the same time, soon after the shells that had started those runs were ended, which points to something outside them. 1,132 more mixes, most of them rich in killed sockets and pauses, had no exit. |
| A listed photo is in the bucket; `verify`; one event for an item | 2; 5; 9 | All in one upgrade, where backends of a895c637 wrote to a wrong bucket, as that release does. Two photos stayed missing, and the others were mended, which gives more events. Two of those mendings showed the new bug. An upgrade with no wrong bucket had no flag. |
| A revocation closes sessions | 1 | In that run, a backend of a895c637 was cut from NATS and the ledger, and the answer named three lapsed backends. That is allowed. |
| With no fault in the fleet, the session stays | 4 | The backend asked each to move, with no drain under way, which fits the evening of shares. The rule is stricter than P3. |
| A cold standby's cost | 2 | 324 and 336 kB an hour. Notices of 21 bytes from the busy fleet came every 4 s, and one standby was still warm. Without its notices, the other cost 236. |
| A small message takes under 3 s beside hoarders | 2 | Not traced. Both took 3.3 s, on a busy worker whose memory was filling, while NATS was paused. A run that only paused NATS had none. |
| A photo's rate; an echo after a move or rebinding | 2; 2 | Probably the starved machine, but not proved. The photos took 8.5 and 11 s, and the echoes 0.22 s. Fifty repeats of the first photo took 1.8 to 2.3 s. |
| The demo | 1 | It said that it was overloaded, and proved nothing. |

The follow-up with many killed sockets had three more flags, in 992 mixes.

- One ID came from port 0 of its own network as its socket was killed. [The journal has seen that](bugs/killed-socket-sends-its-id-on-another-network.md).
- Twice, a phone that had dialled a second session for silence closed its first within 0.6 s, though the manual says about 12 s. Their pings were confirmed. That was not traced.

## What was not checked

- **Scale and speed:** B9, B13, L9 and R13, and B10 to B12 beyond a few dozen phones.
- **XDP** (L12), the router's recipe (M10), the package and the image (M15).
- **The live upgrade from c18dcb62** (U2), and U3.
- **Restores and moves under load,** `import`, and a split of a live ledger. One scripted restore held.
- **Floods** (A6), the turns of uploads and the shedding of flooders (O3), and the memory of TCP forwarding and HTTP/3 (G9).
- **NAT64,** lookups on each network, the memory of 16 networks, policers, the platforms' libraries (Q10, Q11), and stock clients other than aioquic and quinn.
- D6, D9, D10, E4, L4, L5 and R10 have no rule of their own here, though their faults were played. Nor is any promise checked that no rule names.

The times of moves, standbys and bridges were judged only away from faults, and several have few cases.
