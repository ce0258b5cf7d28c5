# Envoy never takes a new fleet secret's key, and serves nobody once the old one is retired

Status: open

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** Replacing the fleet secret drops no session, and `retire-secret` succeeds only once nothing needs the old one.

**How it showed.** The secret was replaced by the runbook, beside an Envoy with no client. Every step succeeded, and every new session then failed, while `homing status` exited with 0. With clients, `retire-secret` kept failing and blamed phones. A rotation before that step avoids both.

**Cause.** `use-secret` changes the IDs' key and not the epoch. So homing-sidecar's `folder::publish` gives Envoy a new key under the same `configuration_version`, which Envoy refuses. The sidecar takes a written file for a taken key.

**What to try.** No fix has been made. Have `use-secret` start an epoch, or count the old secret as in use by a sidecar until the epoch has changed.

**Test.** `envoy-keeps-minting-under-a-retired-secret`, an expected failure.
