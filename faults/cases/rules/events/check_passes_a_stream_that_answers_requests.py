from faults.kit.dispatch import Dispatcher, add_backend
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats


@case()
def check_passes_a_stream_that_answers_requests(control: bool) -> None:
    """One stream keeps every event by the subject `homing.*.*`. The control lists each kind's subject."""
    kinds = "ping", "arrived", "departed", "photo", "gone", "quiet"
    server = Nats(events=False).start()
    server.add_stream("E", *(f"homing.{it}.*" for it in (kinds if control else "*")))
    streams = [f"dispatch.streams.{it}=E" for it in kinds]
    fleet = Fleet()
    table = setting(f'dispatch.nats="{server.url}"', *streams)
    if fleet.homing("check", *table, check=control).returncode:
        return  # It has refused the stream.
    wait_ready(
        fleet.balancer(listen=PUBLIC).start(), add_backend(fleet, *streams).start()
    )
    dispatcher = Dispatcher(server.url)
    answers = [dispatcher.ask(f"{it}.ann", Sequence=1) for it in ("update", "revoke")]
    expect(
        all("result" in it for it in answers),
        f"`homing check` passes, and an update and a revocation get {answers}",
    )
