"""Runs the commands of the rehearsal in docs/deployment.md, and the first example of docs/courier.md, as they are written.

Run it with `rig/run`, after `cargo build --workspace --bins --examples`.
"""

import os
import re
import shlex
import textwrap
from pathlib import Path

from rig import postgres
from rig.case import expect, until
from rig.process import EXAMPLES, HOMING, ROOT, Process, tool


def stand_in(name: str, script: str) -> None:
    file = Path("bin", name)
    file.write_text(f"#!/bin/bash\n{script}\n")
    file.chmod(0o755)


def prepare() -> None:
    """Everything is built and installed already, and this runs as root, which PostgreSQL refuses."""
    Path("bin").mkdir()
    Path().chmod(0o755)
    as_user = shlex.join(postgres.AS_USER)
    own = 'mkdir "${@: -1}"; chown 65534 "${@: -1}"'
    stand_in("initdb", f'{own}; exec {as_user} {postgres.program("initdb")} "$@"')
    for name in "postgres", "pg_isready":
        stand_in(name, f'exec {as_user} {postgres.program(name)} "$@"')
    stand_in("cargo", f'[ "$1" = install ] || exec {EXAMPLES}/"$5" "${{@:7}}"')
    stand_in("homing", f'exec {HOMING} "$@"')
    stand_in("minio", f'MINIO_UPDATE=off MINIO_CI_CD=1 exec {tool("minio")} "$@"')
    os.environ["PATH"] = f"{Path('bin').absolute()}:{os.environ['PATH']}"
    os.environ["PYTHONUNBUFFERED"] = "1"


class Shell(Process):
    def __init__(self, name: str) -> None:
        self.printed = Path(f"{name}-output.log")
        super().__init__(name, "bash", "-e", output=self.printed)
        self.tell(f"cd {ROOT}")

    def shows(self, text: str) -> None:
        until(lambda: text in self.printed.read_text() or not self.is_running(), 120)
        expect(text in self.printed.read_text(), f"the shell never shows {text!r}")

    def do(self, commands: str) -> None:
        commands = re.sub(r"(?m)^python3 -m venv.*", "", commands)
        done = f"done {self.printed.stat().st_size} {hash(commands)}"
        # A command that fails before `&&` does not end the shell.
        self.tell(
            f"{commands.replace('/tmp/', f'{Path.cwd()}/')}\n[ $? = 0 ]; echo {done}"
        )
        self.shows(done)


def blocks(page: str) -> list[str]:
    found = re.findall(r"```sh\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    return [textwrap.dedent(it).strip() for it in found]


def main() -> None:
    prepare()
    shell = Shell("courier")
    shell.do(blocks("docs/courier.md")[0])
    shell.do("kill $(jobs -p); wait")

    shell, steps = Shell("deployment"), blocks("docs/deployment.md")
    for step in steps[:3]:
        shell.do(step)
    shell.do(steps[3].replace("homing status", "homing status || true"))
    shell.do("until [ $(homing status | grep -cw ready) -ge 4 ]; do sleep 0.2; done")
    shell.do(steps[4])
    shell.shows("listening")
    shell.do(steps[5])
    shell.shows('"delivery":"parcel-1"')
    shell.shows("0 route for ann")
    shell.do(steps[6])
    shell.shows('"result":"read"')
    print("The manual's commands work.")


if __name__ == "__main__":
    main()
