"""Each backend's own TCP links to the store and to NATS, which a story can slow, silence or break.

The argument maps each link's port to its service's address. Orders come as JSON lines on standard input.
"""

import asyncio
import json
import os
import random
import sys
from contextlib import suppress

HOST = "127.0.0.1"


class Link:
    def __init__(self, service: tuple[str, int]) -> None:
        self.service = service
        self.state = "sound"  # or slow, silent or broken
        self.longest = 0.0  # on a slow link, each request waits for up to this long
        self.writers: set[asyncio.StreamWriter] = set()

    def become(self, state: str, longest: float) -> None:
        self.state, self.longest = state, longest
        if state == "broken":
            for writer in self.writers:
                writer.transport.abort()

    async def serve(
        self, asks: asyncio.StreamReader, backend: asyncio.StreamWriter
    ) -> None:
        """A request that has waited still reaches the service, even if its sender has given up."""
        if self.state == "broken":
            backend.transport.abort()
            return
        answers, service = await asyncio.open_connection(*self.service)
        answered = True

        async def carry(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            nonlocal answered
            self.writers.add(writer)
            with suppress(OSError):
                while data := await reader.read(1 << 20):
                    begins, answered = answered and reader is asks, reader is answers
                    if begins and self.state == "slow":
                        await asyncio.sleep(random.uniform(0, self.longest))
                    while self.state == "silent":
                        await asyncio.sleep(0.02)
                    writer.write(data)
                    await writer.drain()
            self.writers.remove(writer)
            writer.close()

        await asyncio.gather(carry(asks, service), carry(answers, backend))


async def main() -> None:
    services = json.loads(sys.argv[1])
    links = {int(port): Link(tuple(service)) for port, service in services.items()}
    for port, link in links.items():
        await asyncio.start_server(link.serve, HOST, port)
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        for port in order["ports"]:
            links[port].become(order["state"], order["longest"])
    # Unwinding would cancel the open connections, and asyncio logs each as an error.
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main())
