# Withdrawn token keys can keep every backend out of service

**Found by** the independent test of the fix for reloads.

**Kind:** an outage, brought by [asking for withdrawn keys](../withdrawn-token-keys.md). **It takes** an old `token.key` that is installed again.

Steps: after a replacement, one backend of two restarts with the old file, and stays out. The other restarts with the right file and an empty disk. Got: it stays out too, and is told to install the wrong file.

Cause: the fleet's key had left the first one's file, so that one reported it as withdrawn, and was believed.

**Fix.** A backend that stays out names no withdrawn key.

An old key may also be brought back on purpose, on new backends that replace all the others. They stay out, and neither remedy in their log worked once the others had gone.
They cannot tell that from an outage of the others, so they still stay out. The log and the runbook now say to restart one, and the rest follow it.

**Tests.** The case of this name, and `token-key-brought-back-on-new-backends-has-no-remedy`.
