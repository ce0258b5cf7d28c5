# In a rush over slow paths, phones connect many times more slowly than with release 0.2

Status: fixed

The independent test of the memory budget found it. 900 phones with a round trip of 2.3 s dialled one worker of 32 MiB. Release 0.2 gave every receipt
within 21 s, and this code had given 339 to 790 after 51 to 82 s. Handshakes then also evicted each other, which has been mended, and it was not measured again.

**Cause.** [Handshakes count against the memory budget](half-open-handshakes-escape-the-budget.md), and a worker had room for 153 in each 32 MiB.

**Fix.** Handshakes from proven addresses borrow what is free below five eighths of the budget, which is up to 1,024 more places in each 32 MiB. The loan counts as free for everyone else,
and handshakes are closed as sessions come to need it.

**Cost.** A flood from real addresses can make an idle worker hold most of its budget, where it held an eighth. A worker whose sessions fill five eighths still has 153 places.

**Test.** `a_rush_of_handshakes_borrows_free_memory_and_gives_it_back` in `crates/homing-quic/src/tests/memory.rs`. The run with 900 real phones was not repeated.
