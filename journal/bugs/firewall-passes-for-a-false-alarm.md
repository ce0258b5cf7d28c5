# A firewall that blocks only outbound UDP passes for a false alarm

**Found by** the independent test of named services through bridges. It is in a895c637 too.

**How it showed.** A firewall began to drop a laptop's outbound UDP, and `homing connect` took a bridge after 5.3 s. The block ended, and the session went back to UDP. A second block then cost 25.3 s.
`docs/bridges.md` gives 25 s only after a false alarm or in a busy fleet, and there was neither. If the firewall blocks both ways, each block costs 5 s.

**Cause.** `Dialer::end_silence` counts a false alarm if the session's active port is by UDP when its silence ends. The first packet through the bridge seems to be acknowledged on the old path, which still works inbound.
That acknowledgement usually beats the bridge's own answer, as it did in 7 of 10 traced silences. The phone is then wary for ten minutes, and spends a third of its budget for searches.

**What failed.** Counting no false alarm when the latest datagram came by TCP changed nothing, since that datagram came by UDP.

**Fix.** The alarm still counts when the silence ends, and is taken back once the session runs on TCP where UDP had not failed. To count none while a bridge is open would have let each pause of the balancers draw every phone's dial.

**Test.** The case of this name.
