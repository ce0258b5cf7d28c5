"""Opens connection IDs as docs/wire-formats.md and docs/fleet.md describe them."""

import re
import socket
import struct
from collections import defaultdict
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

LENGTH = 17
LABELS = 7


class Meaning(NamedTuple):
    host: str
    port: int
    incarnation: int
    counter: int
    epoch: int
    old_secret: bool


class Opener:
    """It opens the IDs of backends whose addresses start with `network`."""

    def __init__(self, secret_files: str, network: str, epochs: int) -> None:
        self.network = network
        secrets = dict.fromkeys(re.findall("[0-9a-f]{64}", secret_files))
        self.keys = defaultdict(list)
        for epoch in range(epochs):
            for index, secret in enumerate(map(bytes.fromhex, secrets)):
                key = Cipher(id_key(secret, epoch), modes.ECB()).decryptor()
                first_byte = epoch % LABELS << 5 | LENGTH - 1
                self.keys[first_byte].append((epoch, index == 0, key))

    def open(self, wire: bytes) -> Meaning | None:
        for epoch, old, key in self.keys[wire[0]] if len(wire) == LENGTH else []:
            host, port, zero, *nonce = struct.unpack("!4sHHII", key.update(wire[1:]))
            if zero == 0 and socket.inet_ntoa(host).startswith(self.network):
                incarnation, counter = nonce
                return Meaning(
                    socket.inet_ntoa(host), port, incarnation, counter, epoch, old
                )
        return None


def id_key(secret: bytes, epoch: int) -> algorithms.AES:
    info = b"id\0" + epoch.to_bytes(4)
    return algorithms.AES(
        HKDF(SHA256(), 16, b"homing fleet secret 1", info).derive(secret)
    )
