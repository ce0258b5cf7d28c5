from faults.kit.dispatch import App, start
from rig.case import case, expect


@case()
def silent_phones_delay_an_answer(control: bool) -> None:
    """Ann's last five runs have each left a dead session. In the control there is one."""
    fleet, dispatcher = start()
    for _ in range(1 if control else 5):
        app = App(fleet)
        app.do("ping")
        app.kill()
    # The manual says 5 s. A wait for each session in turn takes 7.5 s.
    result = dispatcher.ask("update.ann", "route", 7.3, Sequence=1)["result"]
    expect(result == "unknown", f"after 7.3 s the update has {result}")
