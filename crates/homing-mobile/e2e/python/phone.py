"""A driver's app on the generated bindings, which takes some of the commands that the other apps do."""

import asyncio
import importlib
import os
import socket
import sys
from pathlib import Path

homing = importlib.import_module("homing_mobile")
address, folder, token, driver = sys.argv[1:]
PREFERENCES = {"wifi": 1, "cellular": 0}


class Login(homing.TokenProvider):  # type: ignore[name-defined, misc]
    async def token(self) -> str:
        return Path(token).read_text()


class Access(homing.NetworkAccess):  # type: ignore[name-defined, misc]
    def __init__(self, device: str) -> None:
        self.device = device.encode()

    def bind(self, descriptor: int) -> None:
        with socket.socket(fileno=os.dup(descriptor)) as it:
            it.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, self.device)

    def resolve(self, host: str) -> list[str]:
        return [socket.gethostbyname(host)]


def say(line: str) -> None:
    print(line, flush=True)


async def main() -> None:
    homing.uniffi_set_default_event_loop(asyncio.get_running_loop())
    networks = homing.Networks(True)
    roots = Path(os.environ["SSL_CERT_FILE"]).read_text()
    settings = homing.Settings(address=address, server_name="localhost", roots=roots)
    arguments = settings, folder, Login(), networks, driver
    courier = homing.Courier(*arguments)

    async def tell_events() -> None:
        while True:
            event = await courier.next_event()
            if event.is_connected():
                say(f"connected on {event.network}")
            elif event.is_moved():
                say(f"moved {event.network}")
            elif event.is_token_refused():
                say("token refused")

    async def tell_updates() -> None:
        while True:
            say(f"update {(await courier.next_update()).decode()}")

    readers = asyncio.gather(tell_events(), tell_updates())
    while line := await asyncio.to_thread(sys.stdin.readline):
        match line.split():
            case ["up", network]:
                networks.up(network, PREFERENCES[network], Access(network))
            case ["down", network]:
                networks.down(network)
            case ["photo", delivery, file]:
                await courier.queue_photo(delivery, Path(file).read_bytes())
                outcome = await courier.next_photo_outcome()
                say(f"{outcome.refusal or 'receipt'} {outcome.delivery}")
            case ["rival"]:
                try:
                    homing.Courier(*arguments)
                except homing.HomingError.Storage:
                    say("the folder is locked")
    readers.cancel()
    await courier.shutdown()
    await homing.Courier(*arguments).shutdown()
    say("the folder is free")


asyncio.run(main())
