"""Each HTTP service's setting says what it is told about its callers."""

import http.client

from faults.kit import web_servers
from faults.kit.signatures import key_file
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import Fleet
from rig.process import HOMING, Process, run
from rig.up import Up


@case()
def backend_starts_with_no_choice_of_identity(control: bool) -> None:
    """A setting makes no choice, or two. In the control it makes one."""
    fleet, to = Fleet(), 'http3.to="127.0.0.1:8080"'
    none, key = "http3.identity=none", f'http3.key_file="{key_file()}"'
    named = "services.api=http://127.0.0.1:8080"
    unchosen = [[named], [to], [to, none, key]]
    for settings in [[f"{named}?identity=none"], [to, none]] if control else unchosen:
        options = [f"--set={it}" for it in settings]
        words = "backend", "--config", fleet.config, "--tunnel=127.0.0.1:4500"
        done = run("timeout", "-sKILL", "5", HOMING, *words, *options, check=False)
        names_three = all(it in done.stderr for it in ("key_file", "none", "plain"))
        is_refused = done.returncode == 2 and names_three
        expect(
            is_refused != control, f"with {settings}, the backend says {done.stderr}"
        )


@case()
def up_tells_a_service_what_nobody_asked_for(control: bool) -> None:
    """Ann also sends such headers of her own. The control asks for plain ones."""
    query = "?identity=plain" * control
    service = gateway.serve(web_servers.Site)
    fleet = Up("--threads=1", f"--service=api=http://{service}{query}")
    (token := fleet.home / "token").write_text(fleet.token("ann"))
    place = "--name=localhost", f"--listen={gateway.LOCAL}", f"--ca={fleet.ca}"
    login = "--service=api", f"--token-file={token}"
    connect = Process("connect", HOMING, "connect", fleet.public, *place, *login)
    need(connect.line(60), "homing connect did not start")
    link = http.client.HTTPConnection(gateway.LOCAL, timeout=30)
    link.request(
        "GET", "/a", headers={"Homing-Driver": "bob", "X-Forwarded-For": "::1"}
    )
    need(link.getresponse().read() == b"/a", "Ann is not served")
    [(_, _, headers)] = web_servers.seen()
    told = {name for name in headers if name.startswith(("homing-", "x-"))}
    is_right = headers.get("homing-driver") == "ann" if control else not told
    expect(is_right, f"the service got {headers}")
