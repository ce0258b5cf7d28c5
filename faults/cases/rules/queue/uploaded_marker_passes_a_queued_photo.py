from faults.kit.app import TOKEN, App
from faults.kit.dispatch import start
from rig.case import case, expect, need, until


@case()
def uploaded_marker_passes_a_queued_photo(control: bool) -> None:
    """The app queues a video and a photo, and then uploads the marker, each after the last call has returned. In the control it queues the marker."""
    fleet, dispatcher = start()
    events = dispatcher.follow("photo.>")
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    app.do("ping-confirmed here")
    for n in range(3):
        events.clear()
        app.tell(f"60 enqueue parcel-{n}:video low 30000000 1")
        app.tell(f"60 enqueue parcel-{n}:door low 5000 1")
        app.tell(f"60 {'enqueue' if control else 'upload'} parcel-{n}:done low 10 1")
        need([app.line(70) for _ in range(3)] == ["ok"] * 3, "a call failed")
        need(until(lambda: len(events) == 3, 60), f"the events are {events}")
        names = ["video", "door", "done"]
        texts = [f"{it.subject} {it.headers} {it.data!r}" for it in events]
        order = [name for text in texts for name in names if name in text]
        expect(order == names, f"the items were stored and announced as {order}")
