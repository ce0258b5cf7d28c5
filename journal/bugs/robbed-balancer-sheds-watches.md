# A balancer that waits for its cores sheds watches for minutes

Status: fixed

A run of a million phones on 100 machines showed it. About six of 40 balancers dropped 6 to 7 million datagrams, and shed watches made two thirds of the wait of the slowest thousandth of the updates. Those balancers ran for no longer than the others.

**Cause.** A thread's capacity is its work over the time in which it does not rest. One that waits for a core hardly rests, whatever it is given. So it seemed full, and kept three tenths of its capacity free of watches. That lowered its work, and so its capacity, and cutting kept it pressed.

**Fix.** A thread that has stood still for 10 ms in the last 3 s doubles its share of watches in each period in which it has emptied its socket, if it turns nothing else away and meets no flood.

**What failed.** The same for any thread. One that is truly full then overshoots again and again, and `quiet-phones-prolong-overload` had slow moves for 24 to 27 s. Waiting 20 s after any refusal only put that off. A growth of a tenth failed on one seed of four, and one of a fiftieth left updates at 1.3 and 2.0 s.

**Cost.** A robbed thread that is nearly full now carries its watches, and moves wait behind them. In the test's scenario, updates' p99 went from 4.1 and 4.6 s to 0.3 and 0.5, and moves' p99 from 175 to 202 and 218 ms. Its photos' p99 went from 6.0 and 4.3 s to 4.3 and 10.7. `balancer-under-quota` is the same to the digit.

**Test.** `faults/run robbed-balancer-sheds-watches`, on the virtual clock.
