"""A backend that loads a renewed key by itself must stop opening, and issuing, tickets under the old one."""

import asyncio
import signal

from faults.kit.chains import Site, install
from faults.kit.tickets import handshake
from rig.case import case, expect, need, until
from rig.stock import public


@case()
def ticket_outlives_a_renewed_tls_key(control: bool) -> None:
    """In the control a SIGHUP loads it."""
    site = Site()
    ticket, _ = asyncio.run(handshake(public(1)))

    def resumes() -> bool:
        return asyncio.run(handshake(public(1), ticket))[1]

    need(resumes(), "the ticket never works")
    install(site.backend.folder, renewed := site.issue(), site.intermediate)
    if control:
        site.backend.signal(signal.SIGHUP)
    need(until(lambda: site.shown() == renewed.serial, 60, 0.5), "it is not loaded")
    expect(until(lambda: not resumes(), 10, 0.2), "the old key's ticket still works")
