# A worker that was only busy made an update wait 19 s beside a sound standby

**Found by** the fourth independent record, once, with no fault in the fleet.

**How it showed.** Eight uploads on a link of 20 Mbit/s made a worker busy, and never full. Then the Wi-Fi of a phone with a cold standby died in silence. An update came after 19.2 s in four runs of four, where P12 allows about 2.2. P12 excuses only a full fleet.

**Cause.** Two savings began at *busy*. A phone with a cold standby dropped its keep-alive of 2 s. A backend made no copies to a warm standby, which the record had not timed, and which cost 17.4 s in the new test.

**Fix.** What P12 needs yields only to a full fleet. The quick keep-alive goes on, and a busy backend copies its late data while that is no more than one update. A phone's own messages and larger downloads are still not copied.

**Tests.** `a_busy_worker_does_not_delay_an_update_by_a_cold_standby` and its twin for a warm one, each seen failing without its half. The finder's script on real processes now gives 1.1 s. It is not in CI, since it needs a worker that never becomes full, which depends on the machine.

**Cost.** Phones with cold standbys send as many keep-alives to a busy fleet as to an idle one. An update that a queue makes late is sent twice.
