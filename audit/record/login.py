"""The company's login service, which keeps a fresh token in `tokens/NUMBER` for each driver."""

import asyncio
import secrets
import time
from pathlib import Path

from . import plan
from .fleet import Fleet
from .notes import note
from .stock_phones import sign

KEYS = Path("fleet/token.key")
# Short, so that every session must renew its token, and still over twice any pause.
VALID = 30
HOUR = 3600


class Login:
    def __init__(self) -> None:
        self.key = KEYS.read_text().strip()
        self.phones = plan.load().values()
        for phone in self.phones:
            for copy in range(phone.copies):
                self.issue(f"{phone.number}-{copy}", f"{phone.number}-{copy}", HOUR)
        self.renew()

    def issue(self, file: str, driver: str, seconds: int) -> None:
        token = sign(bytes.fromhex(self.key), driver, int(time.time()) + seconds)
        Path("tokens/new").write_bytes(token)
        Path("tokens/new").rename(f"tokens/{file}")

    def renew(self) -> None:
        for phone in (phone for phone in self.phones if phone.driver):
            self.issue(str(phone.number), phone.driver, VALID)

    async def serve(self) -> None:
        while True:
            await asyncio.sleep(1)
            self.renew()

    async def replace_key(self, fleet: Fleet) -> None:
        """Follows the steps of docs/tokens.md, but keeps the old key for the stock phones."""
        new = secrets.token_hex(32)
        KEYS.write_text(f"{self.key}\n{new}\n")
        await fleet.reload()
        await asyncio.sleep(1)
        if await fleet.command("keys record-token-keys"):
            raise RuntimeError("the token keys were not recorded")
        await asyncio.sleep(2)
        self.key = new
        note("token_key_replaced")
