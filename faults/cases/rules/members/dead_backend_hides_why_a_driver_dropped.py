import json
from typing import Any

from faults.kit.app import TOKEN, App
from rig.case import case, expect, expect_soon, need, say
from rig.fleet import PUBLIC, Fleet, Node, wait_ready
from rig.process import HOMING


@case()
def dead_backend_hides_why_a_driver_dropped(control: bool) -> None:
    """Ann's backends drain, crash and hang in turn. In the control none does."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    TOKEN.write_text(fleet.token("ann"))
    app = App(fleet)

    def ask(*options: str) -> list[dict[str, Any]]:
        answer = fleet.homing("sessions", "ann", "--json", *options, check=False)
        return list(json.loads(answer.stdout))

    def owner() -> tuple[str, Node]:
        app.do("ping-confirmed here", 60)
        expect_soon(lambda: len(ask()) == 1, "Ann to have one session")
        [session] = ask()
        [node] = (it for it in fleet.backends if session["backend"] == f"{it.ip}:5000")
        return session["session"], node

    app.do("open ann folder")
    first, backend = owner()
    if control:
        return expect(not ask("--drops"), f"she dropped: {ask('--drops')}")
    need(backend.stop() == 0, "the backend did not drain")
    wait_ready(backend.start())
    second, backend = owner()
    backend.kill()
    third, hung = owner()
    wait_ready(backend.start())
    hung.pause()
    fourth, _ = owner()

    say(fleet.homing("sessions", "ann", check=False).stdout)
    drops = {it["session"]: it for it in ask("--drops") if it["seen_by"] == "phone"}
    expect(drops.keys() == {first, second, third}, f"the drops are {drops}")
    expect("asked it to move" in drops[first]["cause"], f"no drain: {drops[first]}")
    crash = drops[second]
    expect(
        "reset" in crash["cause"] or "silent" in crash["cause"], f"no crash: {crash}"
    )
    where = crash["backend"], crash["backend_now"]
    expect(where == (f"{backend.ip}:5000", "restarted"), f"it blames {where}")
    expect("fell silent" in drops[third]["cause"], f"no hang: {drops[third]}")
    expect(drops[third]["backend"] == f"{hung.ip}:5000", f"it blames {drops[third]}")

    app.do("close")
    expect_soon(lambda: not ask(), "her session to end")
    drops = {it["session"]: it for it in ask("--drops")}
    expect(drops.keys() == {first, second, third, fourth}, f"the drops are {drops}")
    expect("the phone closed" in drops[fourth]["cause"], f"it says {drops[fourth]}")
