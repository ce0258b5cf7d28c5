# `homing connect --no-standby` keeps to cellular after Wi-Fi has got the better metric

Status: fixed

**Found by** the independent test of [the fix for the costly link](connect-stays-on-the-costly-link.md), which caused it.

**How it showed.** A session began on an IPv4 Wi-Fi whose metric was 20,600, as NetworkManager gives a link that has not passed its check. It moved to an IPv6 cellular link of metric 700.
Wi-Fi's metric then became 600, and 40 s later the session was still on cellular, in every run. With 83efc869 it never left Wi-Fi.

**Cause.** The links were ranked once for each uplink. An uplink holds sources and interfaces, so a new metric does not change it.

**Fix.** The links are ranked again every 2 s. If the chosen one is no longer first, the whole uplink takes its place, and the next check seeks the new first link.

**Tests.** The case of this name. In a trial run, a connection also outlived 68 changes of rank, two of them with Wi-Fi dead.

**An independent reading** found nothing. In one run, the metrics changed five times, to a tie and twice in favour of a dead link. No echo took over 0.2 s, and the session returned to Wi-Fi once that was back.
