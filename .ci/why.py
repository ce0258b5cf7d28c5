"""Says why steps failed, from their logs: why.py LOG...

It prints the lines that matter for each failed test, and then all their names, since only the end of a long output may be kept.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

LINES, WIDTH = 20, 300
RUST_TEST = re.compile(r"---- (.+) stdout ----")
# These come before their reasons: the audit's checks, the recorder's rules and the compiler's errors.
HEADING = re.compile(
    r"(?:FAIL|VOID) \w+|  \S.*: \d+ of \d+ \[|error(?:\[\w+\])?: (?!test failed|\d+ targets? failed)"
)


def failures(lines: list[str]) -> Iterator[tuple[str, list[str]]]:
    """Each failure's name, and its reason."""
    told = 0
    for at, line in enumerate(lines):
        if test := RUST_TEST.fullmatch(line):
            output = rust_output(lines[at + 1 :])
            panics = (n for n, it in enumerate(output) if " panicked at " in it)
            start = max(0, next(panics, len(output) - LINES) - 3)
            yield test[1], output[start : start + LINES]
        elif HEADING.match(line):
            yield line, lines[at + 1 : at + 1 + LINES]
        elif line.startswith("FAILED"):
            # Each program that ran the failed one may say so again.
            if at == 0 or at > told:
                name = line.removeprefix("FAILED").lstrip(": ")
                yield name, lines[max(told, at - LINES) : at]
            told = at + 1


def rust_output(lines: list[str]) -> list[str]:
    ends = (
        n for n, it in enumerate(lines) if it == "failures:" or RUST_TEST.fullmatch(it)
    )
    return [it for it in lines[: next(ends, None)] if it]


def main() -> None:
    names = []
    for log in map(Path, sys.argv[1:]):
        lines = log.read_text(errors="replace").splitlines()
        for name, reason in [*failures(lines)] or [("the step", lines[-LINES:])]:
            names.append(f"{log.stem}: {name}"[:WIDTH])
            print(f"\n== {names[-1]}", *(it[:WIDTH] for it in reason), sep="\n")
    print("\n== What failed", *names, sep="\n")


if __name__ == "__main__":
    main()
