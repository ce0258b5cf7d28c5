# A self-signed ledger is refused, with a remedy that is already followed

**Found by** the independent test of the operator's tools.

**How it showed.** PostgreSQL had a certificate from `openssl req -new -x509`, as its manual makes one, with the right name. `sslrootcert` named that file, and `psql` connected with `verify-full`.
`homing check` said "CaUsedAsEndEntity. Use a name that its certificate has, and give its CA as `sslrootcert`". Both were so. Nothing is lost, but the only way on that the manual shows is `sslmode=disable`.

**It breaks** `docs/ledger.md` ("a PEM file to trust instead"), and F3's "refused with its remedy".

**Cause.** OpenSSL marks such a certificate as a CA, which rustls refuses for a server. `Postgres::explain` has one remedy for every invalid certificate.

**Fix.** That error has its own remedy, and the manual gives it too.

**Test.** The case of this name.
