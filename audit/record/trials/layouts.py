"""Other ways to deploy: IPv6 on either side, seeds by name, and direct return."""

import asyncio
from contextlib import AsyncExitStack

from rig.network import get

from .bench import STORE, Bench, Trial, running
from .forwarding import connected, round_trip

ADMIN = "127.0.0.7", 9100


async def echo_through(
    bench: Bench, inside: str, listen: str, dial: list[str], *settings: str
) -> str:
    """Starts a balancer and a backend at the host `inside`, and echoes by each address in `dial`."""
    network = "::1/128" if inside == "[::1]" else f"{inside}/32"
    common = [
        *("--config", "fleet/homing.toml", "--threads", "1"),
        f'--set=fleet.balancers=["{inside}:4434"]',
        f'--set=fleet.backend_network="{network}"',
        '--set=forward.to="127.0.0.3:7000"',
        "--set=forward.proxy_protocol=true",
        f"--set=courier.photos={STORE.resolve()}",
        *(f"--set={setting}" for setting in settings),
    ]
    async with AsyncExitStack() as stack:
        for words in (
            (
                "balancer",
                f"--tunnel={inside}:4434",
                f"--listen={listen}",
                "--admin={}:{}".format(*ADMIN),
            ),
            ("backend", f"--tunnel={inside}:5000", f"--admin={ADMIN[0]}:0"),
        ):
            await stack.enter_async_context(running(bench, *words, *common))
        await asyncio.sleep(1)
        results = []
        for address in dial:
            async with connected(bench, address):
                results.append(await round_trip(bench, 300_000))
        _, metrics = await asyncio.to_thread(get, *ADMIN, "/metrics")
    rows = (
        row
        for row in metrics.splitlines()
        if row.startswith("homing_forwarded_bytes_total")
    )
    replies = sum(float(row.split()[1]) for row in rows if '"phone"' in row)
    # The balancer's own words and doubts count too, but come to less than a backend's first packet.
    return f"whole={all(results)}, replies through the balancer={replies >= 1200}"


async def ipv6_inside_and_both_outside(bench: Bench) -> str:
    return await echo_through(
        bench, "[::1]", "[::]:4443", ["[::1]:4443", "127.0.0.7:4443"]
    )


async def seed_by_name(bench: Bench) -> str:
    public = "127.0.0.7:4443"
    return await echo_through(
        bench, "127.0.0.1", public, [public], 'fleet.balancers=["localhost:4434"]'
    )


async def direct_return(bench: Bench) -> str:
    public = "127.0.0.7:4443"
    return await echo_through(
        bench, "127.0.0.8", public, [public], f'backend.direct_return=["{public}"]'
    )


TRIALS: list[Trial] = [ipv6_inside_and_both_outside, seed_by_name, direct_return]
