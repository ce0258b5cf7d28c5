# Balancers went back to the old secret for a returning backend, and step 4 stranded its sessions

Status: fixed

The independent test of the core found it. Release 0.2 has it too. A backend came back with its old file after step 3, and took 20 sessions while the other restarted. When that one returned with only the new secret, all 20 went unanswered.

**Cause.** Balancers went back whenever most workers lacked the new secret, and sealed every packet under one secret, so they could not serve both kinds of worker (`homing-fleet/src/balancer/secrets.rs`).

**Fix.** A balancer never goes back once no node needs the old secret. It keeps that in its state file, and learns it from a ready peer. It also seals each packet under a secret that its worker holds, so a session that
did begin on such a worker is served, and holds up the last step.

**Test.** `no_session_goes_to_a_backend_with_the_old_file_once_that_can_be_retired`, and `workers_that_share_no_secret_are_served_side_by_side`.

**Cost.** After step 3, a fleet whose only running backends have the old file takes no session until they get a new one. The packets of a worker that lacks the secret in use bypass XDP.
During a replacement, each packet costs one more look-up.
