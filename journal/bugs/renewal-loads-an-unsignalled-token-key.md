# A certificate's renewal reloads every other key file, and is lost if one of them is wrong

**Found by** the independent test of upgrades and keys.

**Kind:** living sessions end, or a renewal is lost. **It takes** a renewal while another file is being changed.

The promise, M3 and M6: SIGHUP reloads the files of the keys marked †, and only a renewed certificate loads by itself, within 10 s.

Steps: another `token.key` is put on a backend's disk, with no SIGHUP, and the certificate is then renewed. In the second case, `renewal-is-lost-to-another-files-fault`, `token.key` has mode 644 for 12 s of a renewal.

Expected: only the certificate changes. Got: the renewal puts that key in force, and logs Ann out. In the second case the renewal is refused, and is not tried again when every file is good.

Cause: `renew_certificate` (crates/homing-cli/src/node/mod.rs) calls the whole of `reconfigure`. `CertificateFiles::have_changed` (renewal.rs) counts a change as loaded before it is, as in refused-reload-loses-a-renewal.md.

**Fix.** [Each look compares the files with the chain in force](../loading-a-renewal.md), and loads only the chain and its key.

**Cost.** A `forward.client_ca` that is replaced together with the chain now needs its SIGHUP, as the manual always said.

**Tests.** The two cases that are named above.
