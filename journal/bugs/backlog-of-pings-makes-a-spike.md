# 2.9 MB of empty pings behind a gap made a spike of 45 MiB

Status: fixed

The independent test of overload saw it once. When the gap was filled, the backend turned every ping into a report before it passed any on.

A session's task reads until it has 256 reports, passes them on, and reads again. The work is the same, and is still done in one go. That took 110 ms in the one run, which was not repeated.

`a_backlog_of_pings_is_reported_a_few_at_a_time` in `crates/homing-courier/tests/carry/main.rs` shows it.
