# A quicker CI

[A CI in stages](a-ci-in-stages.md) has since replaced this arrangement.

**The problem.** A run took 28 minutes on 32 cores, in seven stages that each waited for the last. The goal was 15, with no check lost. It is missed.

| Change | What it gave |
|---|---|
| A case imports only its own file, from cached bytecode | 1.7 s of CPU less for each of over a thousand cases |
| Each step starts once those that it needs have passed | Tests begin at 214 s of a cold run, and no longer wait for lints, features, benchmarks or the phones' builds. |
| Steps that only wait run beside `cargo test` | All of them but the phones' had ended by 337 s. |
| The cases on the virtual clock have their own step | Their 270 s are off the longest path. |
| One old release is built, and not two | Older data comes from fixtures. |

These are from one cold run on a machine that had other work, and no change was timed alone.

## What failed

- **The slowest cases first.** Many are slow because they are busy, and together they starved each other. Now every third case is a slow one.
- **Three cases to a core, with their folders on the disk.** Ledgers gave no answer in 5 s, since everything synced one disk. The folders are now in memory. That needs no less of the product, since no case cuts the power.
- **Two cases to a core.** One run passed all 1,067 cases in 9 minutes, 1,041 of them in the first 4.5. In the next, the host took a third of the machine's time, the load reached 300, and 11 of the first 594 failed, mostly by lateness. So it is one to a core again.
- **The simulated cases at the lowest priority.** On a busy machine, eight starved past their limit of 900 s. They now have a third of the cores at the usual priority.
- **The phones' bindings at the lowest priority.** One of their crates takes minutes on one core, which held the phones' tests back.
- **Builds at the lowest priority, beside the timed tests.** In one run, seven tests of one program timed out in their handshakes at the same moment, and two other steps failed. The likely cause is a starved build that held something in the kernel, but that was not shown. The timed steps now wait for the builds, which gives back most of what the overlap had gained.

## What is left

The longest path is the build (3.5 minutes), `cargo test --workspace` (9 to 12) and the fault cases (9 or more). Cargo runs its 51 test programs in turn, and the last 5 minutes are the transport's and the simulator's, which keep no time.
`cargo nextest` would overlap them, but CI must run the README's command, and that must need only Rust. The fault cases could start once the timed programs have ended. In one run they did so with no failure, which would save about 4 minutes.
