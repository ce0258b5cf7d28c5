# One rig for real processes

**The problem.** Seven programs launched a fleet: the fault cases, the audit, the store's and the gateway's scripts, the router's trial, and two in Rust. A recorder
of the whole system, kept outside the project, was an eighth. The ledger, the quorum and named streams each change how a fleet starts, so each would have been added eight times.

**The choice.** The fault cases' launcher had the most users, so it became the package `rig`, and the other Python programs moved onto it. The two in Rust stay,
because `cargo test` and the simulator must run without Python. When the store began to need a ledger, one line in `Fleet` and one in `Up` gave it to every case.

| Question | Tried or weighed | Chosen |
|---|---|---|
| How to cut one backend from the ledger | Matching its group in the firewall stops only what it sends, so one more answer can arrive. | Each backend reaches the ledger at a loopback address of its own. |
| How to pause or kill PostgreSQL | Its children have sessions of their own, so no signal reaches them all. | The rig stops the first process, and then signals each child. |
| A quick ledger | A shared template would need its own cleaning up. | `initdb --no-sync` with 1 MB segments takes about a second, so every case has its own. The server keeps `fsync`. |
| The gateway's end-to-end tests | Nine scripts ran one after another. | They are fault cases, and run side by side. |
| One judge for the audit and the recorder | The audit decrypts every datagram of about 40 phones, and the recorder judges the apps of 390. Their rules barely overlap. | Both stay. They share the launcher, the reading of IDs, and the reading of a store and its ledger. |

**It did not get smaller.** The aim was about 10,000 lines of Python. These programs had 18,000, and now have 22,700: the rig 1,800, the cases 7,500,
the audit 9,400, the recorder 2,900 and the scripts 1,100. Launchers were a small part. The rest is cases, stories, rules and planted faults, each of which is a check.

## Keeping time on a busy machine

`nice` alone did little, since the kernel shares the cores between sessions first. `sandbox.go_first` also raises the session's share. With it, the audit's recorders
were at most 54 ms late at a load of 30 to 120 on 32 cores, and no check was void. [The case of dials](bugs/checks-fail-on-a-busy-machine.md) has the wrong guesses:
priority seemed not to help, until a run with no other load showed that the case needed more cores than it had been pinned to.

## CI

It ran every step in turn, and stopped at the first that failed. Now the builds and lints share one stage, and the steps that mostly wait share another. The workspace's
tests and the fault cases each keep the machine to themselves, because a simulation that fills every core makes a test that keeps time fail now and then.
On a busy machine the three stages before the fault cases took 248, 296 and 64 s. The second of those would be the next to shorten, since its test programs run in turn.
The benchmarks' workspace is only compiled, for about four minutes of CPU beside the main build. On its first day that found a benchmark that no longer built.
`bench/uploads` compares with release 0.1, whose source is unpacked on demand. That is behind a feature, or no other benchmark could be built without it.
