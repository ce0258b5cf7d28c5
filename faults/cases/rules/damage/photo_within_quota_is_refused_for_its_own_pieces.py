from faults.cases.uploads import Site
from faults.kit.slow_uploads import kill_during_upload, saved
from rig.case import case, expect, say


@case()
def photo_within_quota_is_refused_for_its_own_pieces(control: bool) -> None:
    """A driver with 2 MiB of quota left uploads 1.4 MB. Unless it is the control, the app is killed once."""
    site = Site("courier.quota_mib=2")
    if not control:
        kill_during_upload(site)
    has_receipt = site.app.does("upload 1 - photo", 45)
    for backend in site.fleet.backends:
        lines = backend.get("/metrics")[1].splitlines()
        say(
            [
                it
                for it in lines
                if "homing_photos_total{" in it and not it.endswith(" 0")
            ]
        )
    stored = site.fleet.homing("photos", "list").stdout.splitlines()
    expect(
        has_receipt,
        f"a photo of 1.4 MB gets no receipt under a quota of 2 MiB, with {len(stored)} "
        f"items stored and {saved(site)} bytes in its own pieces",
    )
