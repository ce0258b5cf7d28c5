"""Every module here is imported, which registers its cases."""

import importlib
import pkgutil

from rig.case import CASES

for module in pkgutil.iter_modules(__path__):
    importlib.import_module(f"{__name__}.{module.name}")

__all__ = ["CASES"]
