# A reload put tunnels beyond revocation

**Found by** the independent test of logins.

**How it showed.** Tunnels that opened while the settings lacked `[courier]` outlasted revocations that the backend confirmed.

**Cause.** A session was listed only if the settings at its start had a courier.

**Fix.** Sessions are listed with whatever holds the revocations, and again if a reload changes that. A courier that is no longer served keeps its lease, and sends its phones away as busy.

**Test.** The fault case `reload-puts-tunnels-beyond-revocation`.

**Cost.** Nothing measurable.
