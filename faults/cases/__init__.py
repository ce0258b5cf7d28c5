"""Every module here is imported, which registers its cases."""

import importlib
import pkgutil

from rig.case import CASES

for module in pkgutil.walk_packages(__path__, f"{__name__}."):
    importlib.import_module(module.name)

__all__ = ["CASES"]
