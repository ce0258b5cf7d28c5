# A session whose certificate could not be read would never have expired

Status: fixed

The independent test of the gateways left it as a lead. TLS verifies a client's chain with webpki, and the backend reads its dates with x509-parser. A certificate that only the second rejected
was skipped, so its session outlived it.

No such certificate was found. Every change of one byte was tried on a sample, and the parsers differed only in the dates and the key, which TLS goes on to check. That proves nothing about other certificates.

**Fix.** The backend refuses a session if it cannot read every certificate of the chain, and its close says so. The cost is that a chain with a malformed certificate is refused even if TLS did not need it.

**Test.** `a_client_is_refused_if_the_expiry_of_its_chain_cannot_be_read`, in `crates/homing-cli/tests/binary/serving.rs`.
