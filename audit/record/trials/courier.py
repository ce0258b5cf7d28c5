"""The courier application's refusals, on a store of 4 MiB."""

import asyncio
import random
import secrets
import signal
from pathlib import Path

from ..stock_link import Broken, Link
from ..stock_phones import say_hello
from .bench import STORE, Bench, Trial


async def greeted(bench: Bench, token: str = "") -> Link:
    token = token or (await bench.homing("token", "ann"))[1]
    link = await bench.dial("homing/courier", certified=False)
    say_hello(link, 1, token.strip().encode())
    return link


async def upload(link: Link, name: bytes, photo: bytes, size: int | None = None) -> str:
    stream = link.quic.get_next_available_stream_id()
    header = bytes([len(name)]) + name + (size or len(photo)).to_bytes(8)
    link.write(stream, header + photo, finish=True)
    try:
        return f"a receipt of {len(await link.read_all(stream))} bytes"
    except Broken as error:
        return str(error)


def stored() -> str:
    return f"stored {sorted(file.name for file in STORE.glob('v1/photos/*/*'))}"


async def photo_is_too_large(bench: Bench) -> str:
    return await upload(await greeted(bench), b"large", b"x", size=34_000_000)


async def photo_has_another_size(bench: Bench) -> str:
    link = await greeted(bench)
    answers = [await upload(link, b"odd", b"abc", size) for size in (2, 4)]
    return ", ".join([*answers, stored()])


async def disk_is_full(bench: Bench) -> str:
    link, photo = await greeted(bench), random.randbytes(300_000)
    answers = [await upload(link, b"first", photo)]
    filler = STORE / "filler"
    with filler.open("wb", buffering=0) as file:
        file.write(bytes(128 << 20))
    answers += [await upload(link, name, photo) for name in (b"second", b"first")]
    answers.append(stored())
    filler.unlink()
    for name in b"second", b"first":
        # A backend finds the room by itself, at its next trial.
        while (answer := await upload(link, name, photo)) == answers[1]:
            await asyncio.sleep(0.2)
        answers.append(answer)
    return ", ".join(answers)


async def token_key_is_replaced(bench: Bench) -> str:
    """Tries a token of the old key and one of the new, while both are held and then after."""
    keys, new_key = Path("fleet/token.key"), secrets.token_hex(32)
    _, old_token = await bench.homing("token", "ann")
    answers = []
    for held in (f"{new_key}\n{keys.read_text()}", new_key):
        keys.write_text(held)
        bench.signal_backends(signal.SIGHUP)
        await asyncio.sleep(1)
        for token in (old_token, ""):
            answers.append(await upload(await greeted(bench, token), b"keyed", b"x"))
    return ", ".join(answers)


async def old_folders_are_imported(bench: Bench) -> str:
    """Two backends' folders hold different photos for one delivery."""
    codes = []
    for name in ("first", "first", "second"):
        photo = Path(f"private-{name}/v1/photos/bo%2Eb/parcel")
        photo.parent.mkdir(parents=True, exist_ok=True)
        photo.write_text(name)
        store = f"--set=courier.photos={STORE.resolve()}"
        codes.append((await bench.homing("photos", "import", photo.parts[0], store))[0])
    _, kept = await bench.homing("photos", "read", "bo.b", "parcel", store)
    aside = [f.read_text() for f in STORE.glob("v1/conflicts/**/*") if f.is_file()]
    return f"exits {codes}, stored {kept}, set aside {aside}"


TRIALS: list[Trial] = [
    photo_is_too_large,
    photo_has_another_size,
    disk_is_full,
    token_key_is_replaced,
    old_folders_are_imported,
]
