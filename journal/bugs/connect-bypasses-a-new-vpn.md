# `homing connect` bypassed a new VPN

**Found by** a reading of the manual, which admitted it.

**How it showed.** When a VPN came up that did not reach the fleet, the session went on by Wi-Fi.

**Cause.** An earlier route was kept until the new one answered. Only the spare route was tested for a VPN.

**Fix.** Earlier routes take the same test, at each look at the routes.

**Test.** The fault case `connect-bypasses-a-new-vpn`.

**Cost.** There is no connection while such a VPN is on. A route that a rule or a narrower prefix chose counts as a VPN's.
