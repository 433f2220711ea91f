"""Python: importing a large package of tools, and asking about files at the end of a long path."""
import compileall
import hashlib
import importlib
import os
import shutil
import sys
from pathlib import Path

from steps import clock, main

# Parts of the standard library stand in for a studio's own tools.
PACKAGES = "asyncio concurrent email html http json logging multiprocessing unittest wsgiref xml"
DEEP = Path("show/sequence/shot/lighting/take/cache")
STATS = 20_000


def modules(directory: Path) -> list[str]:
    paths = (path.relative_to(directory).with_suffix("") for path in sorted(directory.rglob("*.py")))
    return [".".join(path.parts) for path in paths if "__" not in path.name and "win" not in path.name]


def digest(names: list[str]) -> str:
    return hashlib.sha256(" ".join(names).encode()).hexdigest()


def save_tools(directory: Path) -> str:
    with clock():
        for package in PACKAGES.split():
            source = Path(os.__file__).with_name(package)
            shutil.copytree(source, directory / package, ignore=shutil.ignore_patterns("__pycache__", "test"))
        compileall.compile_dir(directory, quiet=1)
    (directory / "modules").write_text(" ".join(modules(directory)))
    return digest(modules(directory))


def load_tools(directory: Path) -> str:
    names = (directory / "modules").read_text().split()
    sys.path.insert(0, str(directory))
    with clock():
        loaded = [importlib.import_module(name) for name in names]
    return digest([it.__name__ for it in loaded if str(it.__file__).startswith(str(directory))])


def save_path(directory: Path) -> str:
    with clock():
        (directory / DEEP).mkdir(parents=True)
        (directory / DEEP / "frame").write_text("pixels")
    return str(len("pixels") * STATS)


def load_path(directory: Path) -> str:
    path = bytes(directory / DEEP / "frame")
    with clock():
        return str(sum(os.stat(path).st_size for _ in range(STATS)))


main(globals())
