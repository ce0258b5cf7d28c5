"""Measures the time that the kernel takes to receive a datagram which a full socket then drops.

Over loopback the sender's thread runs the receive path. So this times sending twice: once to such a
socket, and once to a device that drops everything first. Caches are warm and no card is driven, so
a real machine pays more.
"""

import ctypes
import socket
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor

DATAGRAMS, ROUNDS = 20_000, 10
CLONE_NEWNET = 0x4000_0000


def least_cost(sender: socket.socket) -> float:
    def cost() -> float:
        datagram, began = bytes(200), time.thread_time()
        for _ in range(DATAGRAMS):
            sender.send(datagram)
        return (time.thread_time() - began) / DATAGRAMS

    return min(cost() for _ in range(ROUNDS))


def in_own_namespace() -> float:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise PermissionError("cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    receiver, sender = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    receiver.bind(("127.0.0.1", 0))
    sender.connect(receiver.getsockname())
    received = least_cost(sender)
    subprocess.run(
        ["tc", "qdisc", "add", "dev", "lo", "root", "pfifo", "limit", "0"], check=True
    )
    return received - least_cost(sender)


def seconds_a_drop() -> float:
    with ProcessPoolExecutor(1) as process:
        return process.submit(in_own_namespace).result()
