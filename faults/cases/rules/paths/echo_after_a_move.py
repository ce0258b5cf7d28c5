from faults.cases.simulated import simulate
from rig.case import case, expect


@case()
def echo_takes_at_most_two_round_trips(control: bool) -> None:
    """Phones make hard moves on paths of 400 ms, on the virtual clock. In the control they move onto a standby path, where it takes one."""
    report = simulate(f"""
        duration = "15s"
        fleet = {{ balancers = 2, backends = 2 }}
        networks = {{ wifi.rtt = "400ms", cell.rtt = "400ms" }}
        phones.road = {{ count = 5, networks = ["wifi"], ramp = "1s"{', standby = "cell"' * control} }}
        events = [{{ at = "10s", do = "storm", group = "road", kind = "hard", to = "cell" }}]
    """)
    echoes = report["handover"]["all"]["stall_ms"]
    expect(echoes["count"] == 5, f"only {echoes['count']} of 5 phones get an echo")
    took = echoes["max"]
    most = (1 if control else 2) * 400 + 200
    expect(0 < took <= most, f"an echo takes {took:.0f} ms, or over {most}")
