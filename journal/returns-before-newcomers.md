# Sessions that return come before new ones

## The problem

In `carrier-returns.toml`, bystanders' excess at p99.9 was 313 to 421 ms on five seeds, against a goal of 400. Of their 25 slow handovers in one run, 23 began
in the first second of the return. A count of 200 returning phones' packets by kind showed that about a quarter belonged to handshakes. A phone whose session is silent dials a second one, and
the worker served those while the old sessions waited for turns. 812 of 4,000 phones finished a session that they did not need. That is also the wrong order for P11.

## What was tried

Each row is one change by itself, on the virtual clock. Times are in ms. The first three are of one commit, and the rest of a later one.

| Change | Bystanders' p99.9 | Returning phones' p99 | P4 counts |
|---|---|---|---|
| None, three seeds | 313, 367, 339 | 2,738, 2,501, 2,537 | 5, 25, 9 |
| A waiting session still challenges the phone's new address, and says that the fleet is full | 693, 784, 741 | 2,802, 3,115, 2,859 | 5, 4, 2 |
| A waiting session is served at its phone's third repeat, or sixth | 333, 380; 293, 369 | 3,011, 3,009; 2,259, 2,689 | 0, 0; 0, 2 |
| None | 310, 308, 363 | 2,875, 2,466, 2,542 | 17, 17, 11 |
| It is served at the fifth repeat | 310, 301, 341 | 2,779, 3,004, 2,892 | 1, 0, 0 |
| No first packet is answered while any returning session waits | 214, 225, 265 | 2,005, 2,120, 2,220 | 1, 0, 1 |
| The last two together | 219, 232, 290 | 3,523, 2,554, 2,179 | 0, 0, 0 |
| **Only a repeated first packet is answered, and only during a rush** | 255, 237, 307, 302, 220 | 2,273, 2,439, 2,632, 2,546, 2,084 | 2, 1, 1, 3, 0 |

The guess was that an early answer would stop the phones' repeats and so pay for itself. It doubled the bystanders' tail, because each challenge draws a response in the very second when the link is full.

The strict rule was a little better than the one that was kept. But under a lasting queue a trickle of returns would then keep every new phone out, which is the fault that
[starved handshakes under a flood](two-million-with-failures.md#handshakes-starved-under-a-flood).

## The counts against P4

The checker counts a session whose phone asks four times, 500 ms apart, with no answer. In the one that was traced, the session was waiting for its turn at the right worker. The virtual
clock also checks each routing decision exactly. The check was left as it is.
