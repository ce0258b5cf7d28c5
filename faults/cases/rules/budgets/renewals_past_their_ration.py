"""Two ways for one driver to have more wrongly signed JWTs verified than a session's ration."""

import itertools
import json
import struct
import time
from pathlib import Path

from faults.kit.logins import Key, encode, trusting
from faults.kit.raw_phones import Phone, pump
from rig.case import case, expect, need, say


class Trial:
    """Its `message` names no key, so each is tried. In the control it is of an unknown kind."""

    def __init__(self, control: bool, keys: int) -> None:
        signers = [Key("ES256", str(it)) for it in range(keys)]
        Path("jwks").write_text(json.dumps({"keys": [it.public for it in signers]}))
        self.key, self.fleet = signers[0], trusting(str(Path("jwks").absolute()))
        wrong = encode(b'{"alg":"ES256"}') + ".." + self.key.token().split(".")[2]
        head = struct.pack(">BI", 99 if control else 10, len(wrong))
        self.message = head + wrong.encode()

    def dial(self, **claims: object) -> Phone:
        phone = Phone(self.fleet, self.key.token({}, **claims))
        need(pump([phone], phone.is_welcome, 10), "no welcome")
        return phone

    def busy_s(self) -> float:
        stat = Path(f"/proc/{self.fleet.backends[0].process.child.pid}/stat")
        return sum(map(int, stat.read_text().rpartition(") ")[2].split()[11:13])) / 100

    def judge(self, phones: list[Phone]) -> None:
        before = self.busy_s()
        pump(phones, lambda: False, 10)
        spent = self.busy_s() - before
        say(got := f"one driver's tokens took {spent:.1f} s of the backend's time")
        expect(spent < 1, got)


@case()
def bad_renewals_at_expiry_freeze_a_worker(control: bool) -> None:
    """The sessions' tokens expire while a backlog of renewals is read."""
    trial, expiry = Trial(control, 4), int(time.time()) + 30
    phones, gaps = [trial.dial(exp=expiry) for _ in range(16)], []
    for phone in phones:
        # The first byte is held back, so that the backend gets all the messages at one time.
        sender = phone.quic._streams[0].sender
        gaps.append(at := sender.highest_offset)
        phone.quic.send_stream_data(0, trial.message * 15_000)
        sender._pending.subtract(at, at + 1)
        phone.is_due = True
    pump(phones, lambda: False, expiry - time.time() - 0.2)
    time.sleep(max(0, expiry - time.time() - 0.008))
    for phone, at in zip(phones, gaps):
        phone.quic._streams[0].sender._pending.add(at, at + 1)
        phone.tell(99, b"")
        phone.step()
    trial.judge(phones)


@case()
def many_sessions_multiply_bad_renewals(control: bool) -> None:
    """600 sessions spend their rations at once. The login's 32 keys stand in for more sessions."""
    trial = Trial(control, 32)
    phones = [trial.dial() for _ in range(600)]
    for phone in phones:
        phone.quic.send_stream_data(0, trial.message * 8)
        phone.is_due = True
    trial.judge(phones)


@case()
def unexpired_bad_renewals_escape_the_drivers_ration(control: bool) -> None:
    """The same, but each token has an expiry of its own, so that a later key might make it good."""
    trial, expiries = Trial(control, 32), itertools.count(int(time.time()) + 3600)
    phones = [trial.dial() for _ in range(600)]
    for phone in phones * 8:
        claims = encode(json.dumps({"exp": next(expiries)}).encode())
        token = trial.message[5:].replace(b"..", f".{claims}.".encode())
        phone.tell(trial.message[0], token)
    trial.judge(phones)
