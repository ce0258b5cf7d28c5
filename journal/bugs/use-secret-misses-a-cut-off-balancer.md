# `homing keys use-secret` and `homing status` miss a balancer that the first one has never heard

**Found by** the independent test of upgrades and keys.

**Kind:** a wrong answer, and sessions that stop. **It takes** one cut link between balancers, and the restart of one of them.

The promise, M7 and M4: `use-secret` exits with 1 while a node lacks the new secret, and the commands ask every balancer.

Steps: the link between balancers 1 and 3 is cut, and 1 restarts. All three are `ready`, and 2 hears both. Balancer 3 misses the first stage's file.

Expected: `use-secret` waits, and `status` lists balancer 3. Got: both exit with 0, and neither names it. After the second file it is `unfit`, and its four stock clients get no echo. A router that heeds grades would move them.

Cause: `Roll::call` (crates/homing-cli/src/operator/roll.rs) asks only the balancers on the first one's list, and `believed` drops every balancer from the others' lists. So the fix for use-secret-misses-a-relayed-backend.md covers backends and not balancers. By the code, a cut of over 200 s does the same to `use-secret` with no restart, since only the first one's `silent_millis` counts.

**Fix.** The roll asks every balancer that the settings or any list names, until no new one appears, and takes the freshest account of each node.

**Cost.** A command waits up to 2 s for a seed that is silent.

**Test.** The case of this name.
