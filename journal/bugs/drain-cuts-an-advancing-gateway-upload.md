# A drain cuts an advancing upload through a gateway

Status: fixed

The independent test of the core found it. An upload through `homing connect` was reset at the end of `backend.drain`, though `backend.drain_limit` was two minutes.

**Cause.** Only the courier marks streams as uploads.

**Fix.** A session with an open stream to a service counts too, while it brings 16 KiB in every 10 s. To count any byte would let one MQTT client's pings hold every drain to its limit. An upload of under 13 kbit/s is therefore still cut.

**Cost.** A busy gateway client can now make a drain last until its limit.

**Test.** The case of this name.
