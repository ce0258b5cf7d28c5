from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until


@case()
def replaced_update_is_kept_again(control: bool) -> None:
    """A route is retried after its replacement was kept and read. In the control the replacement is still unread."""
    fleet, dispatcher = start()
    departures = dispatcher.follow("departed.ann")

    def push(sequence: int, body: str) -> str:
        headers = {"Sequence": sequence, "Keep": 3600, "Key": "route"}
        return dispatcher.settle("update.ann", body, **headers)

    need(push(1, "old") == "kept" and push(2, "new") == "kept", "they are not kept")
    if not control:
        first = App(fleet, phone="first")
        first.do("listen")
        need(until(lambda: first.seen == ["new"], 20), f"it shows {first.seen}")
        first.do("ping")
        # A drain ends the session at once, where a dead app's would last for three minutes.
        first.kill()
        fleet.backends[0].stop()
        fleet.backends[0].start()
        need(until(lambda: departures, 20), "the session does not end")
    result = push(1, "old")
    second = App(fleet, phone="second")
    second.do("listen", "ping")
    until(lambda: second.seen, 5)
    expect(
        result == "superseded" and "old" not in second.seen,
        f"the replaced route is answered {result}, and the next phone shows {second.seen}",
    )
