"""Follows a page of the manual word for word: rig/run deploy/rehearse.py PAGE [PYTHON_PACKAGES...]

One shell, which starts in the repository, is given the page's blocks in turn.

- An `sh` block is run, and none of its commands may fail.
- A `text` block has lines that the last `sh` block must print, in that order. `…` stands for any text.
- A block whose first line is `# Save as NAME` is written to that file.
- A block after `<!-- not rehearsed -->` is left out. That is for those which build or fetch programs.

Run `cargo build --workspace --bins --examples` first. The app's guide also needs a folder that holds `homing_mobile`.
"""

import os
import re
import shlex
import sys
import textwrap
from collections.abc import Sequence
from pathlib import Path

from rig import nats, postgres
from rig.case import expect, need, say, until
from rig.guests import ENVOY
from rig.process import EXAMPLES, HOMING, ROOT, Process, sh, tool

BLOCK = re.compile(
    r"(?P<left_out><!-- not rehearsed -->\s*)?^ *```(?P<kind>\w+)\n(?P<text>.*?)^ *```",
    re.DOTALL | re.MULTILINE,
)
PATIENCE = 180


def stand_in(name: str, script: str) -> None:
    file = Path("bin", name)
    file.write_text(f"#!/bin/bash\n{script}\n")
    file.chmod(0o755)


def prepare(packages: Sequence[str]) -> None:
    """Everything is built and installed already, and this runs as root, which PostgreSQL refuses."""
    Path("bin").mkdir()
    Path().chmod(0o755)
    sh("mount -t tmpfs none /run")
    as_user = shlex.join(postgres.AS_USER)
    own = 'mkdir "${@: -1}"; chown 65534 "${@: -1}"'
    stand_in("initdb", f'{own}; exec {as_user} {postgres.program("initdb")} "$@"')
    for name in "postgres", "pg_isready":
        stand_in(name, f'exec {as_user} {postgres.program(name)} "$@"')
    stand_in("minio", f'MINIO_UPDATE=off MINIO_CI_CD=1 exec {tool("minio")} "$@"')
    programs = {"homing": HOMING, "nats-server": nats.PROGRAM, "envoy": ENVOY}
    for name, program in programs.items():
        Path("bin", name).symlink_to(program)
    # As `cargo install --examples --root ~/examples` leaves them.
    Path("examples").mkdir()
    Path("examples/bin").symlink_to(EXAMPLES)
    os.environ["HOME"] = str(Path.cwd())
    os.environ["PATH"] = f"{Path('bin').absolute()}:{os.environ['PATH']}"
    dispatcher = f"{ROOT}/crates/homing-dispatcher/python"
    os.environ["PYTHONPATH"] = ":".join([dispatcher, *packages])
    os.environ["PYTHONDONTWRITEBYTECODE"] = "1"


def pattern(line: str) -> re.Pattern[str]:
    """Matches a whole line, however its words are spaced."""
    words = (".*".join(map(re.escape, it.split("…"))) for it in line.split())
    return re.compile(rf"\s*{'[ ]+'.join(words)}\s*")


def first_missing(wanted: list[str], printed: str) -> str | None:
    lines = iter(printed.splitlines())
    return next(
        (it for it in wanted if not any(map(pattern(it).fullmatch, lines))), None
    )


class Shell(Process):
    def __init__(self) -> None:
        self.output, self.start = Path("shell.log").absolute(), 0
        super().__init__("shell", "bash", "-e", log=self.output, output=self.output)
        self.tell(f"cd {shlex.quote(str(ROOT))}")

    def printed(self) -> str:
        """Since the last block began."""
        return self.output.read_bytes()[self.start :].decode(errors="replace")

    def do(self, commands: str) -> None:
        say(commands.splitlines()[0])
        self.start, done = self.output.stat().st_size, Path("done").absolute()
        done.unlink(missing_ok=True)
        # A command that fails before `&&` does not end the shell.
        self.tell(f"{{\n{commands}[ $? = 0 ]\n}} </dev/null; touch {done}")
        until(lambda: done.exists() or not self.is_running(), PATIENCE)
        expect(done.exists(), f"{commands}fails or hangs after\n{self.printed()}")

    def shows(self, text: str) -> None:
        wanted = [it for it in text.splitlines() if it]
        until(lambda: not first_missing(wanted, self.printed()), PATIENCE, 0.1)
        missing = first_missing(wanted, self.printed())
        expect(not missing, f"{missing!r} is not in\n{self.printed()}")


def follow(page: Path, shell: Shell) -> None:
    blocks = [it for it in BLOCK.finditer(page.read_text()) if not it["left_out"]]
    need(any(it["kind"] == "text" for it in blocks), "the page shows no output")
    for block in blocks:
        text = textwrap.dedent(block["text"])
        if name := re.match(r"# Save as (\S+)\n", text):
            shell.do(f"cat >{name[1]} <<'END'\n{text}END\n")
        elif block["kind"] == "text":
            shell.shows(text)
        else:
            need(block["kind"] == "sh", f"no rule follows this block:\n{text}")
            shell.do(text)


def main(page: str, *packages: str) -> None:
    prepare(packages)
    try:
        follow(ROOT / page, Shell())
    finally:
        # Where the rig looks for them after a failure.
        for log in Path().glob("*/*.log"):
            log.rename(log.name)
    say(f"{page} works as it is written.")


if __name__ == "__main__":
    main(*sys.argv[1:])
