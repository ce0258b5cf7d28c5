# A reload accepted a missing key file

**Found by** the independent test of logins.

**How it showed.** After a reload with a misspelt `courier.jwt.jwks`, the backend admitted no JWT.

**Cause.** The file was read only after the reload had been taken.

**Fix.** The reload reads it first, and is refused if that fails. A wrong URL is still taken.

**Test.** The fault case `reload-accepts-a-missing-key-file`.

**Cost.** Nothing measurable.
