"""Seeded histories of uploads, erasures, backups, restores, moves and splits, whose commands are killed on the way."""

from faults.kit.history import History
from rig.case import case


@case()
def history_1_loses_nothing(control: bool) -> None:
    """It has no trigger."""
    History(1).play()


@case()
def history_27_loses_nothing(control: bool) -> None:
    """It has no trigger."""
    History(27).play()


@case()
def history_22_loses_nothing(control: bool) -> None:
    """A small item comes back by an import, before its folder moves into a bucket. It has no trigger."""
    History(22).play()
