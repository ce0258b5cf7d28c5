"""A worker that was condemned for silence gives new sessions the IDs of the condemned incarnation."""

import socket
import threading
import time

from rig import network
from rig.case import case, expect, need, until
from rig.fleet import Fleet, addresses
from rig.process import Probe


def heal(mend: network.Mend, near: str, far: str) -> None:
    """Returns as soon as a datagram has crossed the cut, which is well before `nft` exits."""
    sender, receiver = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    sender.bind((near, 0))
    receiver.bind((far, 0))
    receiver.settimeout(0.001)
    threading.Thread(target=mend).start()
    for _ in range(5000):
        sender.sendto(b".", receiver.getsockname())
        try:
            receiver.recv(1)
            return
        except TimeoutError:
            pass
    need(False, "the cut did not heal")


@case(tries=6)
def session_opened_after_a_cut_is_reset(control: bool) -> None:
    fleet = Fleet(seeds=3).start(3, 2)
    pair = [fleet.balancers[2], fleet.backends[1]]
    rest = [it for it in fleet.nodes if it not in pair]
    phone = Probe("phone", "fleet.test:4433", fleet.ca)
    # The router gives one of the phone's addresses to the third balancer, and the other to the first.
    phone.do("network wifi 127.10.0.1 127.0.9.3", "switch_to wifi")
    phone.do("network cell 127.10.0.2 127.0.9.1")
    time.sleep(2)

    mend = network.cut(addresses(pair), addresses(rest))
    need(until(lambda: "is silent" in rest[0].process.log(), 20), "there is no verdict")
    time.sleep(1)
    need("Connected" not in phone.log(), "the phone dialled during the cut")
    heal(mend, pair[1].ip, rest[0].ip)
    if control:
        time.sleep(1)
    phone.do("session", "echo 10", "switch_to cell")
    time.sleep(1)
    answer = phone.ask("echo 10", 10)
    expect(answer.startswith("ok"), f"a session that began after the cut got: {answer}")
