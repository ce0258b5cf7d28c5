# An impaired backend sends its phones away and gets them back

**Found by** the independent test of the core.

**How it showed.** With one backend cordoned and the other cut from the ledger, a phone opened 24 sessions in 35 s, all on the impaired backend, and got no receipt.

**Cause.** An impaired worker counts a cordoned one as somewhere to go, but placement preferred the impaired one.

**Fix.** A cordoned backend that is ready comes before an impaired one, so both rules agree that an impaired backend gets no session while another is ready.

**Tests.** The case of this name.

**Cost.** A cordoned backend serves while every other is impaired. Drain one that must never serve.

**Still open.** The phone now moves once, but its photo gets no receipt in 35 s while its first session stays open. That is not traced, and the case is an expected failure.
