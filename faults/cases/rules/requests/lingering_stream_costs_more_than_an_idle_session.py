import re
import time
from signal import SIGTERM

from faults.kit.app import TOKEN, App
from rig import gateway
from rig.case import case, expect, expect_soon, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, sh

# An idle session sends one keep-alive in this time, or two.
WINDOW_S = 21
MOST_PACKETS_OF_A_SESSION = 4


def count_packets() -> int:
    """The phone's, both ways."""
    counters = re.findall(r"packets (\d+)", sh("nft list table ip cost"))
    return sum(map(int, counters))


@case()
def lingering_stream_costs_more_than_an_idle_session(control: bool) -> None:
    """Ann's quiet stream stays on a backend that drains for an hour, beside her new session. The control has no drain."""
    service = f'services.chat="tcp://{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(1, 2, PUBLIC, HOMING, [service, "backend.drain=1h"])
    sh("""
        nft add table ip cost
        nft 'add chain ip cost out { type filter hook output priority 0; }'
        for it in sport dport; do nft add rule ip cost out udp $it 4433 counter; done
    """)
    TOKEN.write_text(fleet.token("ann"))
    app = App(fleet)
    for command in "open ann folder", "stream chat chat", "write chat 1", "read chat 1":
        app.do(command)
    old, new = sorted(
        fleet.backends, key=lambda it: not it.metric("homing_service_connections")
    )
    if not control:
        old.signal(SIGTERM)
        expect_soon(lambda: new.metric("homing_sessions_started"), "her new session")
    # For 10 s, the old session keeps in close touch for its last answers. Watches follow those packets for 10 s more.
    time.sleep(24)
    before = count_packets()
    time.sleep(WINDOW_S)
    say(packets := count_packets() - before, "packets")
    most = MOST_PACKETS_OF_A_SESSION * (1 if control else 2)
    expect(packets <= most, f"{packets} packets passed in {WINDOW_S} s")
    app.do("write chat 1")
    expect(app.ask("read chat 1").startswith("ok"), "her stream has not stayed")
