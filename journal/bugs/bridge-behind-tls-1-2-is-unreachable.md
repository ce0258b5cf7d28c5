# A phone cannot reach a bridge whose front speaks TLS 1.2 under the fleet's own root

Status: fixed

**Found by** the independent test of the transport.

**Kind:** broken promise. **It takes** plain use.

**Promise.** "A phone opens TLS 1.2 or 1.3 to a bridge" (docs/wire-formats.md). "The bridge's TLS accepts your roots or the system's" (docs/library.md). A web server "can end TLS for the bridge" (docs/bridges.md).

**Steps.** nginx ends TLS with the fleet's certificate and `ssl_protocols TLSv1.2`. UDP is blocked, and `homing connect` dials.

**Expected.** A session by TCP.

**Got.** No session: "no bridge at 192.0.2.1:443: received fatal alert: ProtocolVersion".

**How often.** 3 of 3. The control, with TLS 1.3, 0 of 3.

**Cause.** `Bridges::new` copies the sessions' settings for `trusting_fleet` (crates/homing/src/client/tcp/opening.rs:68), and those allow only TLS 1.3. The fallback allows TLS 1.2, but trusts only the system's roots. The present cases try the fleet's root with 1.3, and a system root with 1.2.

**Elsewhere.** Each ready-made client has such settings: crates/homing/src/tls.rs:42, crates/homing-cli/src/connect.rs:132 and crates/homing-mobile/src/settings.rs:42.

**Fix.** Every ready-made client begins its settings with `tls::client_builder`, which adds TLS 1.2 and its suites. rustls 0.23.49, which is now the least version, neither offers nor accepts those in QUIC, by a reading of its source. Giving the fleet's verifier to separate settings was the other choice, but rustls has no call that takes a verifier out of settings.

**Cost.** None to sessions. An app's own settings that allow only TLS 1.3 still hold the bridge to that, under the app's roots.

**Test.** `faults/run bridge-behind-tls-1-2-is-unreachable`.
