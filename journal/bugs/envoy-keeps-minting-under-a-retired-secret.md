# Envoy never takes a new fleet secret's key, and serves nobody once the old one is retired

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** Replacing the fleet secret drops no session, and `retire-secret` succeeds only once nothing needs the old one.

**How it showed.** The secret was replaced by the runbook, beside an Envoy with no client. Every step succeeded, and every new session then failed, while `homing status` exited with 0. With clients, `retire-secret` kept failing and blamed phones. A rotation before that step avoids both.

**Cause.** `use-secret` changes the IDs' key and not the epoch. So homing-sidecar's `folder::publish` gives Envoy a new key under the same `configuration_version`, which Envoy refuses. The sidecar takes a written file for a taken key.

**Fix.** A sidecar counts the first key that it gave for an epoch as in use until that epoch ends, so `retire-secret` waits. Its heartbeat says so, and the balancers rotate once every node uses the new secret. One rotation thus serves all sidecars.

**Rejected.** A rotation by `use-secret` would come before the nodes have the file. One for each sidecar could use up the seven labels.

**Cost.** One more rotation for each replacement, in a fleet with a sidecar. A secret that is deleted by hand still needs `homing keys rotate`, as the runbook says.

**Test.** `envoy-keeps-minting-under-a-retired-secret`, and `a_new_secret_ends_the_epoch_once_when_every_node_uses_it` in homing-fleet.
