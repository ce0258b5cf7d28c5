from urllib.parse import urlparse

from rig import postgres
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.network import cut_tcp
from rig.process import HOMING, Probe


@case()
def impaired_backend_churns_beside_a_cordoned_one(control: bool) -> None:
    """Of two backends, one is cordoned and the other loses the ledger. In the control the first has weight 1."""
    ledger = postgres.Ledger()
    fleet = Fleet(ledger=ledger).start(1, 1, shared=PUBLIC, program=HOMING)
    sick = fleet.backends[0]
    phone = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    phone.do("upload before")
    well = fleet.backend(
        *setting(f"backend.weight={int(control)}"), program=HOMING
    ).start()
    wait_ready(well)

    way = urlparse(ledger.url(1))
    cut_tcp([way.port or 5432], way.hostname)
    need(
        until(lambda: "impaired" in fleet.homing("status", check=False).stdout, 20),
        "it is not impaired",
    )
    phone.do("enqueue after")
    has_receipt = phone.does("receipt", 35)
    say(fleet.homing("status", check=False).stdout)
    began = [it.process.log().count("a session began") for it in (sick, well)]
    say("sessions begun on the impaired and on the ready backend:", began)
    need(well.is_ready(), "the other backend is not ready")
    expect(
        began[0] <= 2,
        f"the impaired backend sent one phone away and got it back {began[0] - 1} times; receipt: {has_receipt}",
    )
    expect(has_receipt, "no receipt in 35 s, though a backend is ready")
