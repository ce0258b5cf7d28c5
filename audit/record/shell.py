"""Other programs: commands, and the firewall of the audit's own network namespace."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from rig import network

from .notes import note

# The upper six bits of a tunnel header's second byte, just past the UDP header.
IS_MESSAGE = "meta l4proto udp @th,72,6 3"
# A worker's tunnel packet that holds more than the UDP and tunnel headers.
IS_REPLY = "udp dport 4434 udp length > 58 @th,72,6 1"
INPUT_HOOK = "type filter hook input priority 0;"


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
    mend = await asyncio.to_thread(network.drop, " drop; ".join(matches))
    yield
    await asyncio.to_thread(mend)


@asynccontextmanager
async def counting_replies() -> AsyncIterator[None]:
    """Notes how many datagrams for phones were handed to balancers."""
    chain = f"chain count {{ {INPUT_HOOK} {IS_REPLY} counter; }}"
    await must("nft", f"table inet replies {{ {chain}; }}")
    yield
    words = (await must("nft", "list table inet replies")).split()
    note("replies_tunnelled", count=int(words[words.index("packets") + 1]))
