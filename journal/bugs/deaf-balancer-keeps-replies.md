# Workers went on replying through a balancer that heard nothing

Status: fixed

The simulator found it once its cuts could go one way (plain seed 6635). Replies to phones on another balancer were lost for up to 3 s.

A balancer that hears no worker keeps asking for heartbeats, and a worker took each request for an answer. A request counts only if its echo has moved on.

That seed is among `seeds_that_once_found_faults_pass`. The fix costs nothing.
