from faults.cases.simulated import simulate
from rig.case import case, expect


@case()
def echo_takes_two_round_trips(control: bool) -> None:
    """Phones make hard moves on paths of 400 ms, on the virtual clock. In the control they move onto a standby path."""
    report = simulate(f"""
        duration = "15s"
        fleet = {{ balancers = 2, backends = 2 }}
        networks = {{ wifi.rtt = "400ms", cell.rtt = "400ms" }}
        phones.road = {{ count = 5, networks = ["wifi"], ramp = "1s"{', standby = "cell"' * control} }}
        events = [{{ at = "10s", do = "storm", group = "road", kind = "hard", to = "cell" }}]
    """)
    took = report["handover"]["all"]["stall_ms"]["max"]
    expect(
        0 < took <= 600, f"an echo takes {took:.0f} ms, or over a round trip + 200 ms"
    )
