"""Stock clients of other QUIC servers, behind sidecars.

Envoy ends a session whose packets go unanswered for a few seconds, so its cases get a core first.
"""

import os
import re
import shutil
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from rig.case import case, expect, expect_soon, need, say, until
from rig.fleet import ECHO, setting, wait_ready
from rig.guests import QUINN, S2N_QUIC, Guest, Roamers, Site, download
from rig.network import drop
from rig.sandbox import go_first

WEB, WEB6 = "203.0.113.7:443", "[2001:db8::7]:443"
OWN, OWN6 = "203.0.113.8:443", "[2001:db8::8]:443"
HOMINGS = "203.0.113.9:443"
MOVES = "migrate", "rebind", "readdress"
# The clients ask twice a second, so a key is soon known to be out of use.
BRIEF = "sidecar.idle_timeout=2s"


def keep(crowds: Sequence[Roamers], command: str, when: str) -> None:
    """Every session answers after the command, and its server has the phone's true address."""
    for crowd in crowds:
        crowd.tell(command)
    for crowd in crowds:
        outcome = crowd.outcome()
        say(crowd.public, command, when, outcome)
        is_whole = outcome.live == crowd.count and not outcome.wrong
        expect(is_whole, f"{crowd.public}, `{command}` {when}: {outcome}")


def rotate(site: Site) -> bool:
    return site.homing("keys", "rotate")[0] == 0


def sessions(guest: Guest) -> float:
    return guest.sidecar.metric("homing_sessions ")


@case()
def other_servers_keep_their_sessions(control: bool) -> None:
    """Pools of Envoy, of quinn and of Homing's own backends share two balancers. Their clients move,
    the key is rotated ten times, and each balancer is killed. The control only asks."""
    go_first()
    site = Site(WEB, WEB6, OWN, OWN6, HOMINGS)
    guests = [site.envoy(it, BRIEF) for it in (WEB, WEB, WEB6)]
    guests += [site.example(it, BRIEF, lifetime=2) for it in (OWN, OWN, OWN6)]
    serves = setting(f'backend.serves=["{HOMINGS}"]')
    for _ in range(2):
        wait_ready(site.node(site.next_ip(), 5000, ECHO, "backend", *serves).start())
    wait_ready(*site.balancers, *(it.sidecar for it in guests))
    web = [site.roamers(WEB, "h3", 16), site.roamers(WEB6, "h3", 4)]
    crowds = [*web, site.roamers(OWN, "whoami", 16), site.roamers(OWN6, "whoami", 4)]
    crowds.append(site.roamers(HOMINGS, "echo", 8))
    keep(crowds, "dial", "at first")
    if control:
        return keep(crowds, "ask", "later")
    for move in MOVES:
        keep(crowds, move, "at first")

    def rotates() -> bool:
        # Envoy replaces no ID by itself, so its clients leave a key only as they migrate.
        keep(web, "migrate", "between rotations")
        return rotate(site)

    for n in range(10):
        expect(until(rotates, 120), f"rotation {n + 1} waits for ever")
    for move in MOVES:
        keep(crowds, move, "after ten rotations")
    for lost, other in site.balancers, site.balancers[::-1]:
        lost.kill()
        site.route_to(other)
        keep(crowds, "ask", "with a balancer dead")
        keep(crowds, "migrate", "with a balancer dead")
        lost.lose_state()
        wait_ready(lost.start())
        site.route_to(lost, other)
        keep(crowds, "rebind", "with the balancer back")
    expect_soon(lambda: site.homing("status")[0] == 0, "a good status")


@case()
def rotation_waits_for_an_old_id_of_envoys(control: bool) -> None:
    """A still client keeps its first ID, so the seventh rotation must wait until it has gone. The
    control stops at six."""
    go_first()
    site = Site(WEB)
    site.envoy(WEB, "sidecar.idle_timeout=10s")
    crowd = site.roamers(WEB, "h3", 2)
    keep([crowd], "dial", "at first")
    for _ in range(6):
        expect_soon(lambda: rotate(site), "a rotation")
    if control:
        return
    # By then nothing but the clients' packets speaks for the key.
    expect(not until(lambda: rotate(site), 12, 0.2), "a key was dropped in use")
    keep([crowd], "rebind", "while the rotation waits")
    crowd.kill()
    expect_soon(lambda: rotate(site), "a rotation once the clients have gone")


@case()
def server_that_gets_no_new_key_keeps_its_last(control: bool) -> None:
    """The sidecar's folder goes, and the server has no session to speak for its key."""
    site = Site(OWN)
    sidecar = site.example(OWN, BRIEF).sidecar
    if not control:
        shutil.rmtree(f"ids-{sidecar.ip}")
    for _ in range(6):
        expect_soon(lambda: rotate(site), "a rotation")
        expect_soon(lambda: control or sidecar.grade() == "impaired", "it to say so")
    expect(control or not until(lambda: rotate(site), 4, 0.2), "its key was dropped")
    keep([site.roamers(OWN, "whoami", 2)], "dial", "after the rotations")


@case()
def pool_of_a_dead_server_passes_for_served(control: bool) -> None:
    """The only server of one address is killed, and its sidecar lives on. In the control the server does too."""
    site = Site(WEB, OWN)
    guests = site.example(WEB), site.example(OWN)
    wait_ready(*site.balancers, *(it.sidecar for it in guests))
    if not control:
        guests[1].kill()

    def checks() -> list[int]:
        return [site.balancers[0].get(f"/ready?serves={it}")[0] for it in (WEB, OWN)]

    def is_reported() -> bool:
        code, said = site.homing("status")
        return bool(code) and f"no backend takes sessions at {OWN}" in said

    expect_soon(lambda: checks() == [200, 200 if control else 503], "right checks")
    expect_soon(lambda: is_reported() != control, "a right status")


@case()
def sidecar_mends_its_routes(control: bool) -> None:
    """Its rules are removed, as by a network manager, and then its device is taken down."""
    site = Site(OWN, OWN6)
    for public, family in (OWN, "-4"), (OWN6, "-6"):
        guest = site.example(public)
        keep([crowd := site.roamers(public, "whoami", 2)], "dial", "at first")
        # With no other way out, replies cannot pass the sidecar by.
        guest.machine.sh(f"ip {family} route delete default")
        for harm in (
            f"ip {family} rule flush priority 90",
            "ip link set homing5000 down",
        ):
            guest.machine.sh("true" if control else harm)
            keep([crowd], "ask", f"after `{harm}`")


@case()
def restart_of_a_sidecar_ends_no_session(control: bool) -> None:
    """Each sidecar is killed, and loses its disk. Then it is drained."""
    go_first()
    site = Site(WEB, OWN6)
    guests = site.envoy(WEB, "backend.drain=1s"), site.example(OWN6, "backend.drain=1s")
    crowds = site.roamers(WEB, "h3", 10), site.roamers(OWN6, "whoami", 10)
    keep(crowds, "dial", "at first")
    for guest in guests * (not control):
        sidecar = guest.sidecar
        sidecar.kill()
        sidecar.lose_state()
        # The balancers find its port closed, and then meet its server's IDs. Envoy is less patient.
        time.sleep(2 * (guest is guests[1]))
        sidecar.start()
        keep(crowds, "ask", "after a crash")
        keep(crowds, "migrate", "after a crash")
        need(sidecar.stop() == 0, "the sidecar did not drain")
        sidecar.start()
        keep(crowds, "rebind", "after a drain")
    keep(crowds, "ask", "at last")


def is_sent_runs(guest: Guest) -> bool:
    return '"joins":true' in guest.sidecar.process.log()


@case()
def envoy_gets_joined_datagrams_only_if_it_parts_them(control: bool) -> None:
    """Without `prefer_gro` it would read a run of datagrams as one, and transfers would stall. A client
    downloads from an Envoy of each kind."""
    go_first()
    site = Site(WEB, OWN)
    Path("big").write_bytes(body := os.urandom(3 << 20))
    for public, gro in [(OWN, True), (WEB, False)][: 2 - control]:
        guest = site.envoy(public, "log.level=debug", upstream=8000, gro=gro)
        guest.serve_files(8000)
        if gro:
            expect_soon(partial(is_sent_runs, guest), "the sidecar to join datagrams")
        expect(download(public, "big").read_bytes() == body, "the download is wrong")
        expect(gro or not is_sent_runs(guest), "Envoy was sent runs")


@case()
def envoy_alone_loses_a_session_that_moves_in_an_outage(control: bool) -> None:
    """The manual blames Envoy for that, so here is Envoy with no balancer and no sidecar. Clients
    lose their old addresses, and hear nothing for 5 s. In the control they hear all."""
    go_first()
    site = Site(WEB)
    guest = site.envoy(WEB)
    site.remove_homing(guest)
    site.route_to(guest.sidecar)
    keep([crowd := site.roamers(WEB, "h3", 5)], "dial", "at first")
    if control:
        return keep([crowd], "leap", "with no outage")
    mend = drop("ip daddr 100.64.0.0/10")
    crowd.tell("leap 10")
    time.sleep(5)
    mend()
    expect(crowd.outcome().live < crowd.count, "Envoy now keeps such sessions")


def are_reset(crowd: Roamers, when: str) -> None:
    outcome = crowd.do("ask")
    expect(outcome.ends == {"Stateless reset": crowd.count}, f"{when}: {outcome}")


def close_the_sessions_of_a_dead_server(program: Path, control: bool) -> None:
    site = Site(OWN, OWN6)
    for public in OWN, OWN6:
        guest = site.example(public, program=program)
        crowd = site.roamers(public, "whoami", 3)
        for command in "dial", *MOVES, "leap":
            keep([crowd], command, "at first")
        if control:
            return
        guest.kill()
        are_reset(crowd, "with the server dead")
    expect_soon(lambda: guest.sidecar.grade() == "impaired", "it to be impaired")

    guest.start()
    keep([crowd := site.roamers(OWN6, "whoami", 3)], "dial", "with the server back")
    crowd.pause()
    guest.kill()
    guest.start()
    crowd.resume()
    are_reset(crowd, "after the server's restart")

    keep([crowd := site.roamers(OWN6, "whoami", 3)], "dial", "after its restart")
    guest.machine.leave("eth0")
    are_reset(crowd, "with the machine lost")


@case()
def clients_of_a_dead_quinn_are_reset(control: bool) -> None:
    """The server dies, then restarts, and then its machine is lost. Each time another party resets."""
    close_the_sessions_of_a_dead_server(QUINN, control)


@case()
def clients_of_a_dead_s2n_quic_are_reset(control: bool) -> None:
    """The same."""
    close_the_sessions_of_a_dead_server(S2N_QUIC, control)


@case()
def new_sessions_avoid_a_server_that_hangs_or_drains(control: bool) -> None:
    """Of three servers one is frozen, and one is drained while it has sessions."""
    site = Site(OWN)
    drained = site.example(OWN, "backend.drain=10m")
    keep([first := site.roamers(OWN, "whoami", 8)], "dial", "at first")
    expect(sessions(drained) >= 7, f"it counts {sessions(drained)} of 8 sessions")
    frozen, sound = site.example(OWN), site.example(OWN)
    if control:
        return
    frozen.pause()
    need(site.homing("drain", f"{drained.sidecar.ip}:5000")[0] == 0, "no drain")
    wanted = {drained: "draining", frozen: "impaired", sound: "ready"}

    def is_known() -> bool:
        status = site.homing("status")[1]
        return all(
            re.search(f"{it.sidecar.ip}.* {wanted[it]}", status) for it in wanted
        )

    expect_soon(is_known, "the fleet to hear of them")
    keep([site.roamers(OWN, "whoami", 20)], "dial", "beside them")
    keep([first], "ask", "during the drain")
    counts = sessions(drained), sessions(frozen)
    expect(counts[0] <= 8 and not counts[1], f"they have {counts} sessions")
    drained.kill()
    child = drained.sidecar.process.child
    expect_soon(lambda: child.poll() == 0, "the drain to end with the server")


@case()
def a_server_replies_directly_and_then_does_not(control: bool) -> None:
    """The sidecar restarts with `backend.direct_return`, and again without it."""
    site = Site(OWN)
    sidecar = site.example(OWN).sidecar
    keep([crowd := site.roamers(OWN, "whoami", 4)], "dial", "at first")
    for direct in [[OWN], []] * (not control):
        sidecar.kill()
        wait_ready(sidecar.start(*setting(f"backend.direct_return={direct}")))
        keep([crowd], "migrate", f"with direct return from {direct}")
        before = sidecar.metric("homing_sent_packets")
        keep([crowd], "ask", f"with direct return from {direct}")
        carried = sidecar.metric("homing_sent_packets") - before
        expect(bool(carried) != bool(direct), f"{carried} replies for {direct}")
