"""What stays open about buckets that releases from before the ledger have used."""

from xml.etree import ElementTree

from faults.cases.upgrades import ask
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.fleet import Fleet
from rig.process import release, run
from rig.service import Answer, Objects, Request, Service


@case()
def whole_listing_lacks_a_hidden_photo(control: bool) -> None:
    """MinIO has an old photo of the driver `bob__XLDIR__`, with no twin. In the control the driver is `bob`."""
    fleet, driver = Fleet(on_minio=True), "bob" if control else "bob__XLDIR__"
    url = f"{fleet.minio.endpoint}/photos/v1/photos/{driver}/old"
    kind = "-H", "content-type: application/octet-stream"
    ask(url, "a door", *kind, "-X", "PUT", "-d", "a door")
    fleet.homing("photos", "recover")
    expect(driver in fleet.homing("photos", "list").stdout, "the photo is not listed")


@case()
def fence_spoils_other_programs_listings(control: bool) -> None:
    """All of `v1/` is listed by the rule of the crate `object_store`. The control lists `v1/photos/`."""
    fleet = Fleet(on_minio=True)
    prefix = "v1%2F" + "photos%2F" * control
    listing = ask(f"{fleet.minio.endpoint}/photos?list-type=2&prefix={prefix}", "")
    keys = ElementTree.fromstring(listing).iterfind(".//{*}Key")
    is_plain = all((it.text or "").isprintable() for it in keys)
    expect(is_plain, "a key has a control character")


TYPES: dict[str, str] = {}


class WithoutTabs(Request):
    """Like every real service, it serves an object with the type that it was written with."""

    def end_headers(self) -> None:
        if self.command == "PUT":
            TYPES[self.path] = self.headers.get("content-type", "binary/octet-stream")
        elif self.path in TYPES:
            self.send_header("content-type", TYPES[self.path])
        super().end_headers()

    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        if "\t" in key or "%09" in self.path:
            return 400, b"<Error><Code>InvalidArgument</Code></Error>"
        return super().act(objects, key, body)


@case()
def earlier_create_takes_back_a_bucket_without_tabs(control: bool) -> None:
    """The service takes no key with a tab, and release 0.2's `create` is run. In the control its `list` is."""
    run_the_earlier_release(WithoutTabs, control)


class WithPlainKeys(WithoutTabs):
    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        return super().act(objects, key.replace("//", "\t"), body)


@case()
def earlier_create_takes_back_a_bucket_with_plain_keys(control: bool) -> None:
    """The same, but the service takes no key with `//` either."""
    run_the_earlier_release(WithPlainKeys, control)


def run_the_earlier_release(kind: type[Request], control: bool) -> None:
    Service().RequestHandlerClass = kind
    site, earlier = Site(on_service=True), release("c18dcb62")
    settings = site.fleet.config.with_name("earlier.toml")
    lines = site.fleet.config.read_text().splitlines()
    settings.touch(0o600)
    settings.write_text(
        "\n".join(it for it in lines if not it.startswith(("ledger", "quorum")))
    )
    command = "list" if control else "create"
    done = run(earlier, "photos", command, "-c", settings, check=False)
    need("unknown" not in done.stderr, f"the settings are refused: {done.stderr}")
    checked = site.fleet.homing("check", check=False)
    expect(not checked.returncode, "an earlier release takes the bucket back")
