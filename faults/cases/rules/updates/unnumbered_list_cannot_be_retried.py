from faults.kit.dispatch import App, start
from rig.case import case, expect, need


@case()
def unnumbered_list_cannot_be_retried(control: bool) -> None:
    """An update with no sequence goes to a list, and is retried as its answer allows. The control names the driver in the subject."""
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")
    subject, names = ("update.ann", {}) if control else ("updates", {"Drivers": "ann"})
    app.pause()
    answer = dispatcher.ask(subject, "stop", 20, **names)
    app.resume()
    if answer["result"] == "invalid":
        return  # To demand a sequence is one way to mend it.
    need("unknown" in answer.get("drivers", [answer["result"]]), f"it gets {answer}")
    picked = {"Sequence": answer["sequence"]} if "sequence" in answer else {}
    dispatcher.ask(subject, "stop", 20, **names, **picked)
    need(dispatcher.settle("update.ann", "last", Sequence=1) == "read", "none is read")
    expect(app.seen.count("stop") == 1, f"after {answer}, the app shows {app.seen}")
