"""The bucket's service pages its listings by markers, and gives no continuation token. The ledger is lost."""

import re

from faults.kit.tools import Site
from rig import service
from rig.case import case, expect
from rig.postgres import Ledger

PAGE, PHOTOS = 10, 12


@case()
def truncated_listing_passes_for_the_whole(control: bool) -> None:
    """In the control the service gives a continuation token too."""

    class Paged(service.Request):
        def do_GET(self) -> None:
            for name in "marker=", "continuation-token=":
                self.path = self.path.replace(name, "start-after=")
            self.serve()

        def answer(self, status: int, body: bytes, written: float, tag: str) -> None:
            entries = list(re.finditer(rb"<Contents><Key>(.*?)<.*?</Contents>", body))
            if len(entries) > PAGE:
                last = entries[PAGE - 1]
                body = body[: last.end()] + b"<IsTruncated>true</IsTruncated>"
                for name in [b"NextMarker"] + [b"NextContinuationToken"] * control:
                    body += b"<%s>%s</%s>" % (name, last[1], name)
                body += b"</ListBucketResult>"
            super().answer(status, body, written, tag)

    service.Service().RequestHandlerClass = Paged
    site = Site(on_service=True)
    for n in range(PHOTOS):
        site.store("ann", f"parcel-{n:02}", b"porch")
    site.stop()

    site.put("courier.ledger", Ledger().url())
    done = site.photos("recover", check=False)
    if done.returncode and not control:
        return expect("list" in done.stderr, "`recover` fails, and does not say why")
    count = len(site.listed())
    expect(
        count == PHOTOS,
        f"`recover` succeeds without some receipts: {count} of {PHOTOS} are back",
    )
    site.start()
    outcome = site.send("ann", f"parcel-{PHOTOS - 1}", b"shed")
    expect("different" in outcome, f"a delivery's second photo gets: {outcome}")
