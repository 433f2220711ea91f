"""Changes whose callers were killed on a cut-off node destroy files that others save long afterwards. Needs root.

Node 4 is cut off. An rm and a truncating open hang there, and are killed. Half a minute later, long after that node's
lease has ended, another node saves both files. Then node 4 comes back. Both files must stay as they were saved.
"""
import os, shutil, subprocess, sys, tempfile, time
from pathlib import Path
import common
from common import not_set_up

SAVED = b"second try"


def lab(home, command, *words):
    return common.run("larkfs-lab", command, "--dir", f"{home}/cluster", *words, limit=90)[0] == 0


def try_it(home):
    here, there = (Path(home, f"cluster/mnt/{index}") for index in (4, 0))
    commands = {"removed": "rm -f removed", "emptied": ": > emptied"}
    for name in commands:
        os.mkdir(here / name)
        (here / name / name).write_bytes(b"first try")
    jobs = [subprocess.Popen(["sh", "-c", f"ls -l >/dev/null; read go; {command}"], cwd=here / name,
                             stdin=subprocess.PIPE, start_new_session=True) for name, command in commands.items()]
    time.sleep(1)
    if not lab(home, "cut", 4):
        return not_set_up()
    for job in jobs:
        job.stdin.close()
    time.sleep(3)
    have_hung = all(job.poll() is None for job in jobs)
    for job in jobs:
        common.run("kill", "-KILL", "--", -job.pid)
        job.wait(20)
    time.sleep(30)
    for name in commands:
        (there / name / name).write_bytes(SAVED)
    if not have_hung or not lab(home, "heal", 4):
        return not_set_up()
    common.run("ls", here, limit=30)
    time.sleep(5)
    found = {name: path.read_bytes() if (path := there / name / name).exists() else None for name in commands}
    print(f"both files were saved as {SAVED}. After node 4 has come back: {found}")
    return int(set(found.values()) != {SAVED})


def main():
    home = tempfile.mkdtemp()
    try:
        is_up = lab(home, "up", "--nodes", 5, "--link", "uncapped", "--capacity", "256MiB", "--cache", "32MiB")
        return try_it(home) if is_up else not_set_up()
    finally:
        lab(home, "down")
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())
