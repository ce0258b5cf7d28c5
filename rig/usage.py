"""What processes have used, for benchmarks."""

import re
from collections import Counter
from contextlib import suppress
from pathlib import Path


def threads_us(pid: int) -> Counter[str]:
    """CPU time so far, by the name of each living thread without its number."""
    used = Counter[str]()
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
            used[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    return used
