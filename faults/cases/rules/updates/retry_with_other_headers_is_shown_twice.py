from itertools import product

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until

HEADERS: list[dict[str, object]] = [
    {},
    {"Keep": 3600},
    {"Keep": 3600, "Key": "route"},
    {"Keep": 3600, "Key": "stops"},
]


@case()
def retry_with_other_headers_is_shown_twice(control: bool) -> None:
    """Updates are read, and retried with each other set of headers while the app restarts. The control keeps their headers."""
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")

    def push(sequence: int, headers: dict[str, object]) -> None:
        named = {"Sender": "planner", "Sequence": sequence, **headers}
        result = dispatcher.settle("update.ann", str(sequence), **named)
        need(result in ("read", "kept"), f"update {sequence} is {result}")

    def show(sequence: int, headers: dict[str, object]) -> None:
        push(sequence, headers)
        need(until(lambda: str(sequence) in app.seen, 20), f"it shows {app.seen}")

    for turn, (first, second) in enumerate(product(HEADERS, HEADERS)):
        show(3 * turn + 1, first)
        # By showing the next one, the app has confirmed it.
        show(3 * turn + 2, {})
        app.kill()
        app = App(fleet)
        app.do("listen", "ping")
        push(3 * turn + 1, first if control else second)
        show(3 * turn + 3, {"Keep": 3600})
        expect(
            str(3 * turn + 1) not in app.seen,
            f"an update with {first} is shown again with {second}",
        )
