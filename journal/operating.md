# What an operator touches

## One file, with overrides

A fleet of 416 nodes should not need 416 files, and the simulator starts hundreds of nodes on one
machine. So one file serves every node, and a node's own addresses go on its command line.

Merging the overrides into the parsed TOML loses line numbers, so the file is read twice: alone, for errors
with lines, and merged, for the values. We did not try a layered configuration crate.

## The secret is read on SIGHUP only

Polling the secret file would spare the operator a signal. But a file of two secrets that is caught
half-copied is a valid file of one, and taking it would end sessions. So a node reads it when told to, and
refuses a file that lacks a secret that it still needs. `keys retire-secret` makes the same check across the
fleet first. [Replacing the secret](replacing-the-secret.md) says what a node needs.

## Liveness does not end the process

A backend fails its liveness check when a worker's lock cannot be taken for a second. A process that wakes from
a pause can see exactly that, and exiting would end its sessions, against the promise that slow is not dead. So
only a thread that has really ended stops the node. A stuck one shows in `/live`, for a supervisor to judge.

## Addresses in `homing up`

A node's `argv` must start it again at the same address, and tests run dozens of fleets at once.

| Option | Outcome |
|---|---|
| Ports picked by binding port 0 | Not built: a dead node's port can go to any other socket before it restarts, and workers need runs of ports |
| A random /23 of 127/8 | Not built: by the birthday bound, 32 fleets at once clash in a few percent of runs |
| One loopback address made from `up`'s process ID, and fixed ports | Chosen: process IDs are unique and fit in 22 bits |

## Logs never block

Each session's close is logged from its worker's thread, and a restart closes 5,000 at once. A full pipe on
standard error would stop the worker, so lines go through a bounded queue, and those that do not fit are
counted. The rate limit is per statement, so that a storm of closes cannot hide a refused reload.

## Mistakes

- `homing init` first used rcgen's default key, which is P-384 in this version. It now asks for P-256.
- The node's labels were first exported with OpenMetrics' `info` type, which `promtool check metrics`
  refuses. They are a gauge now.
- `keys rotate` first reported success as soon as one balancer had the new epoch. A test killed that balancer
  30 ms later and spoilt its disk, and the rotation was gone. The command now waits for a second node.
- rustls 0.23.49 ranks P-384 above X25519, so every client without ML-KEM paid a HelloRetryRequest, unnoticed
  until ngtcp2 crashed on one during resumption. Backends no longer offer P-384, and a test counts the hellos.
- A balancer drained for a fixed 2 s, and cloud health checks take 10 to 60 s to act. A longer default would slow every
  restart behind BGP, so it now watches what matters: it goes once phones' packets have stopped for 2 s.
- The admin port refused its 129th connection, so idle ones could keep a health check out. The oldest now makes way.
