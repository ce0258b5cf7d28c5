# In a rush over slow paths, phones connect many times more slowly than with release 0.2

Status: open

The independent test of the memory budget found it. 900 phones with a round trip of 2.3 s dialled one worker of 32 MiB. Release 0.2 gave every receipt
within 21 s, and this code had given 339 to 790 after 51 to 82 s. Handshakes then also evicted each other, which has been mended, and it was not measured again.

**Cause.** [Handshakes count against the memory budget](half-open-handshakes-escape-the-budget.md), and a worker has room for 153 in each 32 MiB.

**A fix to try.** Let handshakes borrow free budget, and give it back when memory is short.

**No case shows it.** It is a rate, measured with 900 processes, and none has been written that gives a steady verdict on a loaded machine.
