"""Other programs: commands, and the firewall of the audit's own network namespace."""

import asyncio
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

TABLES = itertools.count()
# The upper six bits of a tunnel header's second byte, just past the UDP header.
IS_MESSAGE = "meta l4proto udp @th,72,6 3"


async def run(*argv: str) -> tuple[int, str]:
    process = await asyncio.create_subprocess_exec(
        *argv, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
    )
    output, _ = await process.communicate()
    return await process.wait(), output.decode(errors="replace")


async def must(*argv: str) -> str:
    code, output = await run(*argv)
    if code:
        raise RuntimeError(f"{' '.join(argv)}: {output}")
    return output


@asynccontextmanager
async def firewall(*matches: str) -> AsyncIterator[None]:
    table = f"ip cut{next(TABLES)}"
    rules = "".join(f"{match} drop; " for match in matches)
    hook = "type filter hook input priority 0;"
    await must("nft", f"table {table} {{ chain cut {{ {hook} {rules}}}; }}")
    yield
    await must("nft", f"delete table {table}")
