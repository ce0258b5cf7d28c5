# A renewed `.creds` file is never read, so backends lose NATS when the old JWT expires, while `homing check` passes

**Found by** the independent test of the connectors.

**Kind:** hang. **It takes** plain use.

**Promise.** None strictly: the key has no †, and "others take a restart". But the TLS files beside it are read at each dial, and all backends that share a JWT fail at one instant.

**Steps and result.** The file is renewed, and SIGHUP sent, before the JWT expires. The backend then logs "authorization violation" each second, stays `ready`, and sends no ping. `homing check` exits with 0.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** `log_in` reads the file once (crates/homing-cli/src/node/dispatch.rs:97).

**Limits and variations.** `password_file` is read in the same way (not run).

**Fix.** Both files are read at each dial. If one cannot be read, the last login is used, with a warning.

**Cost.** None.

**Test.** `faults/run renewed-nats-credentials-are-never-read`.
