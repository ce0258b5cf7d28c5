from faults.kit.dispatch import App, start, stored
from rig.case import case, expect
from rig.fleet import setting
from rig.nats import OLD, RECENT, Nats, join


@case()
def old_replicated_stream_is_called_saved(control: bool) -> None:
    """The pings' stream has three replicas on NATS 2.9, which loses acknowledged events in a cut. The control's NATS is recent."""
    program = RECENT if control else OLD
    server, *_ = join(*(Nats(n, jetstream=True, program=program) for n in range(3)))
    server.add_stream("E", "homing.ping.*", replicas=3)
    named = "dispatch.streams.ping=E"
    fleet, _ = start(1, named, server=server)
    App(fleet).do("ping 1", "ping 2")
    saved = fleet.backends[0].metric('homing_dispatch_events_total{outcome="saved"}')
    expect(saved == 2 * control, f"{saved} of 2 pings are called saved")
    expect([len(it) for it in stored(server)] == [1, 2], "the stream lacks a ping")
    check = fleet.homing(
        "check", *setting(f'dispatch.nats="{server.url}"', named), check=False
    )
    expect(bool(check.returncode) != control, f"check exits with {check.returncode}")
    for said in check.stderr, fleet.backends[0].process.log():
        expect(("upgrade NATS" in said) != control, f"the advice is wrong: {said}")
