"""A service's key, and the manual's own check of a signature."""

import functools
from pathlib import Path
from typing import Any

KEY = "0123456789abcdef" * 4


@functools.cache
def manuals_check() -> str:
    """Python's text, which defines `is_signed`."""
    manual = Path(__file__).parents[2].joinpath("docs/gateways.md").read_text()
    return manual.split("```python")[1].split("```")[0]


def is_signed(
    method: str, target: str, headers: dict[str, str], key: str = KEY
) -> bool:
    names: dict[str, Any] = {}
    exec(manuals_check(), names)  # noqa: S102
    return bool(names["is_signed"](key.encode(), method, target, headers))


def key_file(key: str = KEY) -> Path:
    path = Path("api.key").absolute()
    path.touch(0o600)
    path.write_text(key + "\n")
    return path
