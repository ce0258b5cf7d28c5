# The core stands without the courier

## The problem

Whoever wanted only routable IDs got a depot with them. Reading the code and trying it as a new user showed four ties:

- The binary, and every program built on `Program`, linked PostgreSQL's client, SQLite, S3 and dispatch: 325 packages.
- `homing init` always made a photo store. Off loopback, a plain TCP gateway then refused to start until its operator found `forward.revocable`.
- The backend named each application in turn, in seven places: handshakes, admission, readiness, metrics, reloads, the drain and the stop. The judge of certificates held a `Courier`.
- The only recipe for a deployment needed MinIO, PostgreSQL and NATS.

The heartbeats were already clean. `ledger_unread_ms` had become an application's note, in the same place on the wire.

## Options

| Where to cut | Outcome |
|---|---|
| New crates for the node and for access, with the command line on top | Not built. `Config` is one struct that refuses unknown keys and gives each fault its line, and 30 files read it. Splitting it would have moved them all, and saved no package over the next option. |
| **A feature, with one module behind it** | Built. `node/courier/` has a twin of 50 lines, `no_courier.rs`, so the backend itself has no `cfg`. |
| The trait in the library `homing` | Not built. Readiness, metrics and reloads belong to a node's process, which the library does not have. |

| What the trait knows of settings | Outcome |
|---|---|
| `reconfigure(&Config)` on a long-lived application | Not built. A reload must change all or nothing, so that needs two phases, and it would make `Config` public. |
| **Nothing. A reload builds a new list** | Built. A stream asks its `Pass` for the application in force. The courier's entry is a thin handle on the one courier that outlives reloads, and is opened last, since only it has effects. |

Revocations are a second, private trait. They are no application's: they close a gateway's sessions too, and a backend can follow them while it serves no courier.
Another QUIC server does not implement the trait, which is handed sessions whose TLS has ended. It plugs in one level lower, as a role of the node.

| How `homing init` learns the purpose | Outcome |
|---|---|
| A prompt, if there is a terminal | Not built. The last release's recipes are pasted into terminals, and the prompt would eat their next line. |
| **`--for`, whose default is the courier** | Built. The default says that the others exist. A build without the courier has no default. |

`--for tcp` writes `revocable = false`. I first meant to make that the default in a build with no courier. But such a binary can be installed in a fleet that has a ledger, and would then serve revoked
drivers in silence. So it refuses to start, as the full one does, and the fact is stated once, in the file.

## Results

| | Full | Core |
|---|--:|--:|
| Packages (`cargo tree --edges normal`) | 325 | 200 |
| Other servers, off loopback | PostgreSQL and a store | None |

CI builds the core unoptimised, beside the lint of the same features that it already ran. That build took 300 s of CPU from cold on a busy machine, and its cases take 15 s.

## What is left

- The core still links the phone's half of `homing-courier`, for `homing connect --service` and for the names that the gateways' crate uses. That half has no store or ledger.
- The core's build allows dead code, since six shared helpers serve only the courier. Gating each would have spread `cfg` over five more files. The full build still finds what is dead in both.
- `Server::set_impaired` is one flag. A program's own application that sets it beside the courier is overruled at the courier's next review.
