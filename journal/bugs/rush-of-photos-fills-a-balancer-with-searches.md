# A rush of photos fills a balancer with small packets

Status: partly fixed

The overload benchmark showed it. At twenty times its capacity in photos, a virtual balancer passed none, and bystanders' moves did not finish.

**Causes.** A phone that knows of a load sends only an upload's first 1,000 bytes, as its request for a turn. That datagram is large, so a balancer shed it as bulk data. The phone then repeated it, followed it up and tried further ports, and those small packets rank first. They alone came to twice the balancer's capacity.
A worker warns its quiet phones of a rush, so that they do not begin with ten full packets. But the fleet was full by then, so each warning waited for credit, for up to 5 s.

**Fix.** A request that is repeated, or that goes to a full fleet, leaves in two small datagrams. A warning needs no credit.

| At twenty times, one seed | Photos a second, of a peak of 11 | Bystanders' p99, ms | Unanswered (P4) |
|---|--:|--:|--:|
| Before | 0 | Never | 678 |
| Small requests | 0 | 4,444 | 44 |
| And prompt warnings | 3 | 3,023 | 1 |

Small requests at any load did no better, and cost a busy worker a tenth more datagrams. Warning at a smaller rush gave 3.3.

**What is left.** Until it is warned, each phone loses its first ten packets and searches. Afterwards each waiting photo still costs about six small datagrams, so twenty times the photos take half of a balancer.

**Tests.** `an_uploads_request_for_a_turn_passes_a_balancer_that_sheds_large_datagrams` and `the_news_of_a_rush_does_not_wait_for_a_full_workers_credit`. `faults/run rush-of-photos-costs-a-balancer-its-peak` shows what is left.
