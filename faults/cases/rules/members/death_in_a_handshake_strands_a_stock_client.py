"""A backend is killed while a stock client's Finished and first request are on their way."""

from aioquic.quic import events

from rig.case import case, expect, need, until
from rig.fleet import Fleet, setting, wait_ready
from rig.stock import Stock, public


@case()
def death_in_a_handshake_strands_a_stock_client(control: bool) -> None:
    """In the control the backend is killed after the first echo."""
    fleet = Fleet().start(1, 1)
    owner = fleet.backends[0]

    class Unlucky(Stock):
        def handle(self, event: events.QuicEvent, now: float) -> None:
            super().handle(event, now)
            if (self.echoes if control else self.connected) and not killed:
                # Another backend keeps the balancer in touch.
                wait_ready(fleet.backend(*setting("backend.weight=0")).start())
                owner.kill()
                killed.append(True)

    killed: list[bool] = []
    phone = Unlucky(fleet, public(1))
    need(until(lambda: killed, 60), "the phone did not connect")
    expect(
        until(lambda: phone.ended, 20),
        "a connected client of a dead backend gets no reset in 20 s",
    )
