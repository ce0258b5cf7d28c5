# A running backend loads a renewed certificate that lacks its intermediate, and no new phone can connect

**Found by** the independent test of the fleet.

**Kind:** broken promise. **It takes** plain use.

Promise: "A running node refuses a chain that is out of date, has none of its present names, or newly lacks its first certificate's issuer" (runbook.md).

Steps: phones trust a root. The backend serves a leaf and its intermediate. The operator installs the renewed leaf alone, as by copying `cert.pem` in place of `fullchain.pem`. No signal is sent.

Expected the old chain to stay. Within 10 s the backend logs `loaded a new certificate`, with no warning, and a new phone's handshake fails to verify. Every backend that gets the file does the same.

It showed in 3 of 3 runs. The control, which installs both certificates: 0 of 3.

Cause: `ensure_successor` (`homing-cli/src/pem.rs:157`) calls `ensure_linked`, which passes any chain of one certificate (line 103). So a wrong intermediate is refused, and a missing one, the commoner slip, is not. The unit test at line 252 asserts this.

Elsewhere, untested: bridges use the same check.

**Fix.** If the chain in force holds its issuer, so must the next, whatever its length. A lone leaf may still follow a lone leaf of another issuer, since that is how a private root is replaced.

**Cost.** A fleet whose phones trust the issuer needs a restart to drop it from the file.

**Tests.** The case of this name, and `a_chain_of_several_must_hold_the_issuer_of_its_first_if_the_one_in_force_does`, which had asserted the bug.

**Checked by** the independent test of the fix for reloads. The reversed assertion had stated the bug, and the test is as strict as it was.

**An independent reading** of the rule for lone certificates found no fault. Its case fails on c9478e82 and passes now, and the changed unit test is stricter.
A running backend took a new root from the chain, from a `ca.pem` of two roots, and from a damaged `ca.pem` once that was mended. Bridges were not tried.

**Open** for a node whose certificate has no chain, as the expected failure `lone-certificate-gives-way-to-one-without-its-intermediate` shows.
105f590c refused a lone leaf of a new issuer unless its root was in a `ca.pem` beside it. That stopped a private root from being replaced by a reload, and `a-bridge-reloads-its-certificate` failed, so it was undone.

**Why it stays open.** Take a node that serves a lone leaf, and give it a lone leaf of a new issuer. In one run that issuer is a new private root, which the phones trust. In the other it is an intermediate of the old root, with the same name and key.
The node's certificate and key files have the same bytes in both, and it must load them in the first and refuse them in the second. Only a file that nobody promised, such as the `ca.pem` of this case, could differ, so a rule about that would mend the case and not the bug.
To load a new issuer only at a signal was rejected too. Renewal hooks send that signal unasked, and a fleet whose files are replaced with none would keep its old certificate until that expired.
A node whose file has the issuer after the leaf is safe, so put the root there.

**An independent reading** of that argument finds it sound. A leaf names its issuer, but does not say whether that is a root, and the node does not know what phones trust.

**Closed** by giving up the other half. A running node now refuses any certificate of a new issuer unless that issuer follows it in the file. A new private root takes a restart, or its certificate after the leaf.
`a-bridge-reloads-its-certificate` and two tests of `reloading.rs` now install the root after the leaf. Two issuers count as one if their names agree, and their keys' identifiers do where both leaves give one.
