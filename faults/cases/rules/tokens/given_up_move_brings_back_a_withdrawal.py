"""A move carries the JWT withdrawals that its source has at the end."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.tools import Site
from rig.case import case, expect, need, until


def withdrawn() -> tuple[Site, Key]:
    issuer, site = Issuer(key := Key("first"), other := Key("other")), Site()
    site.stop()
    trust(site.fleet.config, issuer.url)
    site.start()
    need(not refusal(site.fleet, other.sign()), "no JWT is taken")
    site.fleet.homing("keys", "withdraw-jwt-key", "first")
    need(until(lambda: refusal(site.fleet, key.sign()), 60), "it is not withdrawn")
    site.stop()
    return site, key


@case()
def given_up_move_brings_back_a_withdrawal(control: bool) -> None:
    """`--final` fails on a stray file, the move is given up, and the withdrawal undone. The control fails without `--final`."""
    site, key = withdrawn()
    site.photos("create", *(bucket := site.new_bucket()))
    (stray := site.folder / "v1/photos/stray").write_text("")
    final = [] if control else ["--final"]
    failed = site.photos("import", *final, site.folder, *bucket, check=False)
    need(failed.returncode, "the import succeeds")
    stray.unlink()
    site.photos("create")
    site.start()
    site.fleet.homing("keys", "withdraw-jwt-key", "--undo", "first")
    need(until(lambda: not refusal(site.fleet, key.sign()), 60), "it stays out")
    site.stop()
    site.photos("import", "--final", site.folder, *bucket)
    site.name_the_bucket()
    site.start()
    expect(not refusal(site.fleet, key.sign()), "the undone withdrawal is back")


@case()
def salvage_revives_a_withdrawn_jwt_key(control: bool) -> None:
    """A folder is salvaged into a new one, as in step 4 of a restore. The control adds `--final`."""
    site, key = withdrawn()
    damaged = site.folder.rename(site.folder.with_name("damaged"))
    (site.folder / "v2").mkdir(parents=True)
    site.photos("recover")
    site.photos("import", *["--final"] * control, damaged)
    site.start()
    expect(refusal(site.fleet, key.sign()), "the withdrawn key is served")
