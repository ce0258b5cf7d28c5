"""A reload after which no certificate is asked for closes the sessions that showed one."""

import re
import time

from faults.kit.fleets import reload
from faults.kit.visitors import Credential, Ticker, Visitor, secret
from rig import config, gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


def play(control: bool, has_courier: bool) -> None:
    """`forward.anonymous` is set, and then `[forward]` is removed. In the control those two reloads change nothing."""
    fleet, service = Fleet(), gateway.serve(Ticker)
    root = Credential("root", time.time() + 3600)
    config.put(fleet.config, "forward.to", service)
    config.put(fleet.config, "forward.client_ca", secret("roots", root.pem))
    config.put(fleet.config, "http3.to", service)
    config.put(fleet.config, "http3.identity", "plain")
    named = [f'services.api="http://{service}?identity=plain"'] * has_courier
    (backend,) = fleet.start(1, 1, PUBLIC, HOMING, named).backends
    proofs = fleet.token("ann"), Credential("ann", time.time() + 3600, root)
    tunnel, web = (Visitor(fleet, it, *proofs) for it in ("forward", "http3"))
    need(tunnel.keeps_its_stream(30) and web.keeps_its_stream(30), "Ann is not served")
    first = backend.config.read_text()

    config.put(backend.config, "forward.anonymous", not control)
    need(reload(backend), "`anonymous` is refused")
    expect(tunnel.keeps_its_stream(30), "`anonymous` cut a tunnel")
    expect(web.keeps_its_stream(30), "`anonymous` cut a response")

    if not control:
        backend.config.write_text(
            re.sub(r"(?m)^\[forward\]\n(?:(?!\[).*\n)*", "", first)
        )
    need(reload(backend), "settings with no `[forward]` are refused")
    expect(web.keeps_its_stream(30), "removing `[forward]` cut a response")

    backend.config.write_text(first)
    config.put(backend.config, "forward.client_ca", fleet.ca)
    need(reload(backend), "another issuer is refused")
    time.sleep(2)
    expect(not web.keeps_its_stream(2), "a session outlived its issuer's replacement")


@case()
def wider_reload_closes_good_sessions(control: bool) -> None:
    play(control, has_courier=True)


@case()
def wider_reload_closes_good_sessions_without_a_courier(control: bool) -> None:
    play(control, has_courier=False)
