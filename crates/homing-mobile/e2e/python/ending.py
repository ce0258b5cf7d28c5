"""A program that ends while the library's thread is still calling back into Python. It must not abort."""

import asyncio
import importlib
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from typing import Any

homing = importlib.import_module("homing_mobile")


class Login(homing.TokenProvider):  # type: ignore[name-defined, misc]
    async def token(self) -> str:
        return ""


class SlowToReturn(asyncio.SelectorEventLoop):
    def _write_to_self(self) -> None:
        """Wakes the loop, and then holds up the thread that did so, as a busy machine may."""
        super()._write_to_self()  # type: ignore[misc]
        if threading.current_thread() is not threading.main_thread():
            time.sleep(0.2)


class SlowToEnd:
    def __del__(self, sleep: Callable[[float], None] = time.sleep) -> None:
        sleep(1)


async def main(folder: str) -> Any:
    homing.uniffi_set_default_event_loop(asyncio.get_running_loop())
    settings = homing.Settings(address="127.0.0.1:4433")
    courier = homing.Courier(settings, folder, Login(), None, "ann")
    await courier.queue_photo("parcel-1", bytes(10_000_000))
    return courier


folder = tempfile.TemporaryDirectory()
# It is left open, and outlives the library's threads.
courier = SlowToReturn().run_until_complete(main(folder.name))
vars(sys)["last"] = SlowToEnd()
