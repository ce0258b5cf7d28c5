"""Checks that the manual's relative links resolve, and that other files name only pages and sections that exist.

The journal's own links are not checked, since it describes the project as it was.
"""

import functools
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
CODE_SPAN = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
MENTION = re.compile(
    r"(?<![\w/.-])(?:\.\./)*((?:docs|journal)/[\w/.-]+\.md(?:#[\w-]+)?)"
)


def prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


@functools.cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them, with a number after each repeat."""
    titles = (re.sub(r"\]\([^)]*\)", "", it) for it in HEADING.findall(prose(page)))
    slugs = Counter(
        re.sub(r"[^\w -]", "", it).lower().replace(" ", "-") for it in titles
    )
    return {
        f"{it}-{n}" if n else it for it, count in slugs.items() for n in range(count)
    }


def links(file: Path) -> Iterator[tuple[Path, str]]:
    """Each link, with the folder that it starts from."""
    if file.suffix == ".md":
        for link in LINK.findall(CODE_SPAN.sub("", prose(file))):
            yield file.parent, file.name + link if link.startswith("#") else link
    else:
        for link in MENTION.findall(file.read_text(errors="replace")):
            yield Path(), link


def resolves(folder: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = folder / name
    return target.exists() and (not anchor or anchor in anchors(target))


def main() -> None:
    names = subprocess.check_output(["git", "ls-files", "-z", ":!journal"], text=True)
    files = [Path(it) for it in names.split("\0") if Path(it).is_file()]
    found = [(file, *it) for file in files for it in links(file)]
    broken = [
        f"{file}: {link}" for file, folder, link in found if not resolves(folder, link)
    ]
    print(*broken, f"{len(broken)} of {len(found)} links are broken.", sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
