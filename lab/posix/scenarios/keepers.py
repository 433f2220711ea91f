"""The mount's keeper is no child of its node."""

from pathlib import Path


def keeper_of(node):
    words = Path(f"/proc/{node}/cmdline").read_text().split("\0")
    return int(Path(words[words.index("--data") + 1], "keeper").read_text().split()[0])
