"""Another endpoint is stated beside a running fleet, and that endpoint refuses writes."""

from faults.kit.tools import Site
from rig.bucket import PORT
from rig.case import case, expect, need
from rig.service import Answer, Objects, Request, Service


class ReadOnlyByName(Request):
    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        if self.command in ("PUT", "DELETE") and self.headers["host"].startswith(
            "localhost"
        ):
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        return super().act(objects, key, body)


@case()
def failed_create_stops_the_fleets_receipts(control: bool) -> None:
    """`create` is run with that endpoint. In the control `verify` is, and is refused too."""
    service, site = Service(), Site(on_service=True)
    service.RequestHandlerClass = ReadOnlyByName
    site.store("ann", "early", b"photo")
    other = f"--set=courier.s3.endpoint=http://localhost:{PORT}"
    refused = site.photos("verify" if control else "create", other, check=False)
    need(refused.returncode == 2, "the endpoint is not refused")
    outcome = site.send("ann", "late", b"photo", 30)
    expect(
        outcome == "receipt",
        "after a refused command, the fleet gives no receipt in 30 s",
    )
