# In step 6 of the upgrade, the balancer that is still old says `ready`, and drops every new session for the whole drain

**Found by** the independent test of the operator's tools.

**Kind:** an outage that the manual does not state. **It takes** plain use.

The promise of a rolling upgrade, and P4: a balancer "that cannot route takes no traffic while a better one runs". That is this test's reading, since P4 speaks of IDs.

Steps: follow the changelog with three balancers, up to "Drain all the old backends at once". One old phone is away, so the drain takes its 30 s. A stock client dials the old balancer.

Expected: a session, or a grade that the router avoids. Got: none in 20 s, with `no_backend` drops, while it says `ready`. That is a third of the stock clients, just as all must reconnect. Ours would try other ports.

It showed in 5 of 5 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: the old balancer hears no new backend, and counts draining ones as heard.

**Fix.** c18dcb62 cannot change, so the step did. The last balancer gets its SIGTERM with the old backends. It then says `draining`, so the router avoids it, and it still passes on their closes.
A second SIGTERM stops them all after one second.

**What failed.** The first fix only cut the backends' drain short. An independent test found that the balancer still said `ready` and turned phones away until it was restarted.

**Cost.** The old backends' drain is cut short.

**Tests.** The case of this name and `last-old-balancer-is-ready-but-takes-no-session`, which holds the step between its two signals. Both follow the changelog's step. `upgrade-from-c18dcb62-loses-nothing` takes it under load.

**An independent reading** found the changed cases weaker in one way. The last balancer's absence excused any failure, also in the control, which dials another, and after its restart. It now excuses only a dial to that balancer between the two signals.
The step was followed with 16 released apps, with and without a second signal to the balancer. The 15 that were running had a ping and a photo confirmed 1.1 s after the first signal, and a paused one as soon as it woke.
