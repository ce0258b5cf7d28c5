"""Edits a settings file, and leaves its other lines as they are."""

import json
import re
from pathlib import Path


def as_toml(value: object) -> str:
    if isinstance(value, dict):
        pairs = (f"{key} = {as_toml(it)}" for key, it in value.items())
        return f"{{ {', '.join(pairs)} }}"
    return json.dumps(value, default=str)


def put(config: Path, name: str, value: object) -> None:
    """Gives a setting such as `fleet.quorum` this value. `None` unsets it."""
    section, key = name.split(".", 1)
    text, header = config.read_text(), f"\n[{section}]\n"
    before, _, rest = f"\n{text}".partition(header)
    own, bracket, after = rest.partition("\n[")
    own = re.sub(rf"(?m)^{re.escape(key)} *=.*\n?", "", own)
    line = "" if value is None else f"{key} = {as_toml(value)}\n"
    config.write_text(f"{before}{header}{line}{own}{bracket}{after}"[1:])
