from faults.kit.dispatch import App, start
from rig.case import case, expect, need
from rig.fleet import setting
from rig.nats import Nats

LIMIT = "max_payload: 32768"
ACCOUNT = f"no_auth_user: a\naccounts {{ A: {{ jetstream: enabled, users: [{{user: a, password: a}}], limits: {{{LIMIT}}} }} }}"


@case()
def check_misses_an_accounts_max_payload(control: bool) -> None:
    """The backends' account has a small `max_payload`. In the control the whole server has it."""
    server = Nats(more=LIMIT if control else ACCOUNT).start()
    fleet, _ = start(server=server)
    need(not App(fleet).does("ping 60000", 10), "a large ping is taken")
    check = fleet.homing(
        "check", *setting(f'dispatch.nats="{server.url}"'), check=False
    )
    expect(
        "max_payload" in check.stdout + check.stderr,
        f"large pings are refused, and `homing check` exits with {check.returncode} and says nothing of it",
    )
