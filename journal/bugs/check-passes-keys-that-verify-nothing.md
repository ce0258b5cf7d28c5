# `homing check` passes a JWKS whose only key verifies nothing, and a ready backend then refuses every driver's JWT

**Found by** the independent test of stress and hostile input.

**Kind:** broken promise. **It takes** plain use.

**Promise.** docs/configuration.md: "`homing check` tests the file and all that it names." docs/courier.md, of a backend's keys: "One that has none is unready."

**Steps.** A login service lists a P-256 key whose `x` begins with a zero byte, and leaves that byte out. RFC 7518 forbids this, but several libraries have done it. It affects one key in 128, so it can first show at a rotation. A driver dials with a token that the key has signed.

**Expected:** the token works, or else `check` fails and the backend is unready. **Got:** `check` exits with 0, the backend is ready, and the phone is told that its token "is not valid".

**How often.** 4 of 4. The control, with all 32 bytes, 0 of 3.

**Cause.** `Key::read` (crates/homing-courier/src/jwt.rs:150) mends only an RSA modulus with a leading zero. It counts any other key as usable without parsing its numbers.

**Elsewhere.** In one run, with no warning in the log, good tokens were also refused for:

- an `x` with Java's extra zero, and an RSA `e` with one;
- an `n` with `=` padding, or in standard base64;
- an RSA key of 1,024 bits;
- a key or token whose `alg` is `Ed25519`, as RFC 9864 names it.

**Fix.** Each number is brought to its proper length and alphabet as the set is read. A key that is off its curve, or too short, is skipped with a warning, so `check` fails if no other is left. A token must still call its algorithm `EdDSA`.

**Tests.** The case of this name, and those of `jwt/numbers.rs`.

**Cost.** None.
