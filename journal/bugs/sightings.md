# Sightings that were never traced

Each of these was seen in a run or two, and stood among the known issues with no test. Any may be a fault of its check. None is known to have lost confirmed data.
They were moved here so that the list holds only bugs that can be shown or read in the code. **Unless a row says so, nobody has searched for it since, and nothing shows that it is gone.**

| What was seen | What was tried |
|---|---|
| An app showed no update in the 40 s after a pause of 10 s. | Nothing |
| `homing connect --service`, which had been refused for 65 s, took 54 s to use a renewed token file. | Nothing |
| Sessions of quinn timed out in cuts and after 17 s of loss, and one that dialled as its balancer died never got an echo. | Nothing. A stock client does not try another port, which may explain the last. |
| On a starved machine, three sessions of quinn were closed 30 s after a rotation, and two were reset as their backend sent its phones away. | Nothing |
| A phone stayed on a backend that alone had lost the store, until that was mended. | Nothing |
| With no fault, a session's data from its backend waited 43.7 s. | A likely cause was fixed, but that run was not traced. |
| In [the last record](../the-last-record.md), one ID came from port 0 of its own network as its socket was killed. Twice, a phone closed its first session within 0.6 s of dialling a second, and three apps exited for no known cause. | Nothing |
| A backend left 20 s between probes. A ready balancer lost a burst of one session's packets under many faults. | Nothing |
| One move took 8.6 s in the scenario of `former-path-dies-before-a-rebinding`, at its seed 232. | Nothing |
| Pings that met a failed balancer took 1.1 s at p99.9, when a third of a large fleet was lost. | Nothing |
| At a load of 277 on 32 cores, `a_dispatcher_hears_and_reaches_each_driver_whatever_the_name` waited 60 s in vain for its first arrival. The backend had logged the session, and no loss of NATS. | It did not recur in 30 runs. The test's plain subscriber reconnects after a stall of 3 s, and would then miss the event. Nobody looked in the stream, so a lost arrival is not ruled out. |
| Five backends started at once on a folder with no store, in the simulator. One exited, since `ledger.sqlite` "holds no ledger". It was one start in about 400. | Nothing. It probably read the file while another was making it. |

Seed 4100004862 of cf46680e [has been traced](p4-blames-a-sound-balancer.md#another-cause-on-cf46680e). Two others were too, and [the last open bugs](../the-last-open-bugs.md) has them: curl's failed uploads, and a test of a socket that is shut down.
