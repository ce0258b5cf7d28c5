"""A local fleet on a given store, and the load that `examples/load` puts on it."""

import json
import subprocess
from pathlib import Path
from typing import Any, Self

from services import until


class Fleet:
    """Leaving a `with` block stops it."""

    def __init__(
        self, homing: Path, folder: Path, options: list[str], drivers: int
    ) -> None:
        self.folder = folder
        self.load = str(homing.parent / "examples/load")
        folder.mkdir()
        with (folder / "log").open("ab") as log:
            up = [
                str(homing),
                "up",
                "--dir",
                str(folder),
                "--listen",
                "127.0.0.1:0",
                *options,
            ]
            self.up = subprocess.Popen(up, stderr=log)
        until(
            "the fleet",
            lambda: (folder / "fleet.json").exists() or self.up.poll() is not None,
        )
        assert self.up.poll() is None, (folder / "log").read_text()
        self.manifest: dict[str, Any] = json.loads((folder / "fleet.json").read_text())
        self.backends: list[dict[str, Any]] = [
            node for node in self.manifest["nodes"] if node["role"] == "backend"
        ]
        sign = [str(homing), "token", "--config", str(folder / "homing.toml")]
        lines = [
            f"d{n} " + subprocess.check_output([*sign, f"d{n}"], text=True)
            for n in range(drivers)
        ]
        (folder / "drivers").write_text("".join(lines))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.up.terminate()
        self.up.wait()

    def phones(self) -> list[str]:
        """The command that uploads as this fleet's drivers."""
        return [
            self.load,
            "phones",
            self.manifest["public"],
            self.manifest["ca"],
            str(self.folder / "drivers"),
        ]
