"""After a reload with a new signing key, new requests on an open stream are still signed with the old one."""

import http.client
import time
from pathlib import Path

from faults.kit import web_servers
from faults.kit.fleets import reload
from faults.kit.gateways import as_driver, connect
from faults.kit.signatures import is_signed
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

KEYS = {"old": "01" * 32, "new": "02" * 32}


class Site(web_servers.Site):
    """It answers with the name of the key under which the manual's check passes."""

    def do_GET(self) -> None:
        for name, key in KEYS.items():
            if is_signed(self.command, self.path, self.joined_headers(), key):
                return self.reply(name.encode())
        self.send_error(403)


def dial() -> http.client.HTTPConnection:
    return http.client.HTTPConnection("127.0.0.1", 8000, timeout=30)


def signer(link: http.client.HTTPConnection) -> str:
    link.request("GET", "/route")
    return link.getresponse().read().decode()


@case()
def reload_leaves_open_streams_on_the_old_key(control: bool) -> None:
    """The app keeps its connection, as HTTP clients do. In the control it opens another after the reload."""
    key = Path("api.key").absolute()
    key.touch(0o600)
    key.write_text(KEYS["old"])
    settings = [f'services.api="http://{gateway.serve(Site)}?key_file={key}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    kept = dial()
    need(signer(kept) == "old", "the request is not signed")
    key.write_text(KEYS["new"])
    need(reload(fleet.backends[0]), "the reload is refused")
    need(signer(dial()) == "new", "the new key is not in force")
    link, signers = dial() if control else kept, []
    for _ in range(10):
        time.sleep(1)
        try:
            signers.append(signer(link))
        except (OSError, http.client.HTTPException):
            link.close()
    expect(
        set(signers) == {"new"}, f"for 10 s after the reload, the keys were {signers}"
    )
