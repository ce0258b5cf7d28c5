import signal
import time
from pathlib import Path

from faults.kit.dispatch import App
from faults.kit.leaves import Operator, serve
from rig.case import case, expect
from rig.fleet import Fleet, setting
from rig.nats import Nats


@case()
def renewed_nats_credentials_are_never_read(control: bool) -> None:
    """The `.creds` file is renewed before its JWT expires. In the control the first JWT lasts."""
    operator, file, fleet = Operator(), Path("backend.creds").absolute(), Fleet()
    server = Nats(more=operator.settings, events=False).start()
    operator.write_credentials(file, 999 if control else 10)
    settings = f'dispatch.nats="{server.url}"', f'dispatch.credentials="{file}"'
    fleet.homing("streams", "create", *setting(*settings))
    app, [backend] = App(serve(fleet, *settings)), fleet.backends
    app.do("ping")
    operator.write_credentials(file, 999)
    backend.signal(signal.SIGHUP)
    time.sleep(12)
    fleet.homing("check", *setting(*settings))
    expect(
        app.does("ping", 15),
        f"no ping is sent in 15 s, though check passes and the backend is {backend.grade()}",
    )
