# A reload kept a withdrawn JWT key

**Found by** the independent test of logins.

**How it showed.** A key that was taken out of the file worked for up to five minutes after `reloaded`.

**Cause.** An unchanged table kept the running fetcher, and did not wake it.

**Fix.** A reload reads the file, and is refused if it cannot. For a URL it starts a fetch at once.

**Test.** The fault case `reload-keeps-a-withdrawn-jwt-key`.

**Cost.** Nothing measurable.
