"""Boots a guest that installs the package and checks its units."""

import guest

from rig.case import expect

if __name__ == "__main__":
    guest.prepare()
    guest.boot("units.sh").child.wait(1200)
    print(output := guest.OUTPUT.read_text(errors="replace"))
    expect("The units are good." in output, "a check of the units failed")
