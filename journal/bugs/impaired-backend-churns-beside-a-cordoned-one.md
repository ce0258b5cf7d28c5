# An impaired backend sends its phones away and gets them back

**Found by** the independent test of the core.

**How it showed.** With one backend cordoned and the other cut from the ledger, a phone opened 24 sessions in 35 s, all on the impaired backend, and got no receipt.

**Cause.** An impaired worker counts a cordoned one as somewhere to go, but placement preferred the impaired one.

**Fix.** A cordoned backend that is ready comes before an impaired one, so both rules agree that an impaired backend gets no session while another is ready.

**Tests.** The case of this name.

**Cost.** A cordoned backend serves while every other is impaired. Drain one that must never serve.

**A second cause.** The phone then moved once, but had just begun its photo again on the old session, whose backend now held its traffic. A held session takes no bytes, so there was no item to refuse. A backend that sends its phones away now closes the sessions that it holds, and every release of the client repeats their items.
