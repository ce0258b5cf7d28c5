# Replies: through a balancer, or straight to the phone

## The problem

Half of a balancer's packets are replies, which a backend could send itself from the public address. Clouds and
networks that filter by source forbid that, so it can only be an option. We wanted to know what it is worth.

## Measured

`bench/balancer`'s `direct_return`: 500 real sessions on loopback, one balancer thread and one worker, every echo
checked. CPU time in µs for each echo, as the median and range of five rounds. The machine was busy with other work,
and the balancer did not yet let a crowd's packets gather.

| Echo | Way back | Balancer | Backend | Both |
|---|---|---|---|---|
| 200 bytes, 10,000 a second | Relay | 28 (26-30) | 19 (18-22) | 47 |
| | Direct | 21 (16-27) | 27 (25-29) | 48 |
| 50 kB, 500 a second | Relay | 321 (308-359) | 375 (362-408) | 696 |
| | Direct | 227 (204-275) | 393 (357-497) | 620 |

Round trips could not be told apart. On a quiet machine at commit 194e7c3, with the gathering, the sums were 34 and 35 for small echoes and
676 and 543 for large ones, and direct return took 0.1 to 0.4 ms off the round trip.

## The choice

The relay stays the default. We had expected direct return to halve the balancer's work and cost the backend nothing.
It saved a quarter to a third, and for small messages the backend paid all of that back. We think that is because
replies to many phones all go to one balancer, and so leave the worker as one GSO run, whereas sent directly each makes
its own trip through the stack. Direct return is for fleets whose balancers are short of bandwidth.

On a machine that also runs a balancer, the backend's socket on the public address must take none of its traffic.
Connecting that socket to a silent port does it, and leaves it able to send anywhere.
