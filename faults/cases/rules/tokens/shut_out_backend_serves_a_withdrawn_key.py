"""After `migrate --finish`, a machine comes back with the last release and a withdrawn token key."""

import os

from faults.cases.migrations import OLD, migrate
from faults.cases.migrations import new as command
from faults.kit.fleets import echo_service
from faults.kit.raw_phones import Phone, pump, service
from faults.kit.token_keys import load_keys, record_keys
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def shut_out_backend_serves_a_withdrawn_key(control: bool) -> None:
    """The store is away, so every backend is impaired. In the control that machine has the new release."""
    nats, fleet = Nats().start(), Fleet(ledger=Ledger(), program=OLD)
    more = setting(f'dispatch.nats="{nats.url}"', "backend.drain=1s", echo_service())
    fleet.balancer(listen=PUBLIC).start()
    wait_ready(old := fleet.backend(*more, program=OLD).start())
    migrate(fleet)
    wait_ready(new := fleet.backend(*more, program=HOMING).start())
    drain(old)
    finishes = lambda: not command(fleet, "photos", "migrate", "--finish").returncode
    need(until(finishes, 60, 1), "the migration cannot be finished")

    fleet.program, token = HOMING, fleet.token()
    leaked, fresh = (fleet.home / "token.key").read_text(), os.urandom(32).hex() + "\n"
    load_keys(new, leaked + fresh)
    record_keys(fleet, leaked + fresh)
    record_keys(fleet, fresh)
    load_keys(new, fresh)

    old.argv[0] = HOMING if control else OLD
    old.start()
    (fleet.home / "photos").rename("unmounted")
    need(until(lambda: new.grade() == "impaired", 60), "the store is not missed")

    def is_served() -> bool:
        thief = Phone(fleet, token)
        stream = thief.open(service("api") + b"x")
        pump([thief], lambda: thief.got[stream] or thief.closed is not None, 2)
        return thief.got[stream] == b"x"

    expect(not until(is_served, 45, 0.2), "a withdrawn key's token reaches a service")
