# Loading a cold session

## The problem

A saturated echo cost 29% more with 50,000 sessions than with 5,000, against a goal of 20%. The profile put the growth on prefetch instructions. A prefetch
does not wait for its line, but it does wait for its page walk, and under a hypervisor a walk is slow. So what counts is pages more than bytes.

One datagram touched about ten of them: the slot, the `Connection`, four boxed keys, the stream table, the sent log, the peer's IDs and the ECN counts.
It also loaded the hub's entry and the reading task, even when it held only an acknowledgement.

## Wrong guesses

- **Huge pages had never been tried.** `glibc.malloc.hugetlb=1` put 10 MB of 200 in them, since a worker allocates from an arena of its own, which the
  setting does not reach. With `arena_max=1` and a large `top_pad` it covered all, and user time over kernel time fell from 1.10 to 0.82.
- **Not all of the growth is memory.** A client holds its acknowledgement for 25 ms, and it rides on the next message if that comes in time. At
  100,000 echoes a second that happens for half the echoes of 5,000 sessions, and for few of 50,000. The server receives 1.50 datagrams an echo in the one
  case and 1.94 in the other. A faster server widens the gap.
- **Separate runs cannot show 20%.** One binary took 9.4 to 14.4 µs in four runs. `--only growth` keeps both servers up and times them in turns.
- `perf record` slows the server that it watches. One comparison was wasted by profiling only the new side.

## What was tried

Shares are of a saturated worker's profile with 50,000 sessions, on Zen 3 unless it says otherwise.

| Attempt | Result | Kept |
|---|---|---|
| Keys, the first stream, one sent packet, the oldest peer ID and the ECN counts inside the `Connection` | Loading a session's other parts: 6.4% to under 1% (Zen 5). The pool of sent logs went. A session grew by 100 to 250 bytes | Yes |
| Sessions side by side in a table of doubling chunks, in huge pages | One dependent load fewer. Loading the session itself: 5.2% to 3.2% (Zen 5), though it is a third larger | Yes |
| Loading the hub's entry and the task only for sessions with events | Spares them for every bare acknowledgement | Yes |
| One line of every task first, in a short loop, so that the walks overlap | `dispatch`: 1.8% to 0.7% | Yes |
| Loading a session again just before it sends | Sending: 3.2% to 2.1%, for 0.3% more prefetching | Yes |
| Loading an acknowledged message's buffer as it returns to the pool | About 1% (Zen 5): the next message's copy had waited for it | Yes |
| Loading a whole turn's sessions at once | 0.5% less prefetching, and 1% more in receiving | No |
| Prefetching into the second cache only | Tried only with the reload before sending. The prefetches cost no less on Zen 3 | No |
| mimalloc for every stack, which puts the whole heap in huge pages | With 20,000 sessions: Homing 10.9 (10.5-12.7) to 10.2 (9.1-13.0) µs, quiche 25.8 (23.2-29.5) to 20.8 (18.1-22.2) | No: see below |
| For moves: prefetching candidates, copies and ID lists, and a copy's bytes inline | The user share of a move did not fall. The stalls moved to the prefetches | No |

## The choice

The table is the library's own, so every program that uses it gains, whatever its allocator. After that mimalloc gave Homing nothing beyond the noise.
It gave quiche a fifth, since quiche's sessions are seven times as large. **With mimalloc under both, the saturated ratio was 0.46 (0.44-0.72), against
0.41 (0.37-0.55) with glibc.** The benchmark stays with the system's allocator for all.

rustls gives out keys only in boxes, and a box cannot be asked its type. So our key constructor leaves a copy, found by the box's address, for the length of
the one call that makes them (`held_keys.rs`). Keys of any other provider stay boxed.

The price: the table keeps its largest size, about 2 kB for each session that the worker once held at one time, and past 1,000 sessions it grows by 2 MB at a time.

## The result

On an idle Zen 3 guest, with `--only growth --seconds 1.5`, three runs of each commit in turn:

| Saturated echo, µs | 5,000 sessions | 50,000 sessions | Growth |
|---|---|---|---|
| Before, b03adc4 | 11.2 (10.9-11.4) | 13.2 (12.9-13.7) | 18% (15-22) |
| After, d7adac5 | 10.8 (10.5-11.0) | 12.4 (11.8-12.4) | 13% (9-17) |

So the code took about 6% off the larger case. The step from 29% to 18% came before this work, from the steadier method or from other changes.

Beside quiche, with 20,000 sessions in separate runs, d7adac5 gave 0.51 (0.50-0.56), and a near copy of it 0.41 (0.37-0.55) twenty minutes before. That shows no
margin on Zen 3. `--only turns` times the two in turns. On a busy Zen 5 guest it gave 0.37 (0.33-0.39), at c5464a6.

## What is left

Of an echo: the session's 2 kB take 3%, the directory's hash table 2.5%, the hub's entry and the task 2%, and the timer wheel 1%. Expanding keys takes
about 4%, and storing them expanded would more than double the lines to load. The kernel has 54%.

Of a move on a 60 ms path, the kernel has 58%, the allocator 5% and cold path state 7%. The number of datagrams decides that row.

## Taken out again

Prefetching, the huge pages and the inline keys showed in 18 files, and were taken out for clarity. These are from `bench/backend` with 5,000 sessions: three builds side by
side on a machine whose caches many other programs shared, with the median and range of five rounds. A quiet machine was not measured.

| Build | Echo at 10,000 a second, µs | Saturated echo, µs | Upload, µs for each MB |
|---|---|---|---|
| Before | 19.2 (17.8-20.2) | 11.9 (10.7-12.6) | 1,939 |
| Keys left in their boxes | 21.3 (20.5-21.7) | 13.5 (13.1-14.5) | 1,974 |
| And no prefetching, huge pages or cache of IDs | 24.8 (21.9-25.5) | 16.3 (12.8-17.7) | 1,985 |

That is far more than the 6% that we expected. At Pelican's 2,500 messages a second it is about 1.4% of a core for each backend.

Since then the keys have gone back into their boxes, and a turn's sessions are loaded all at once. [Fewer cores](fewer-cores.md#what-was-tried) has the figures.
