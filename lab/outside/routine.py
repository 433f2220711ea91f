#!/usr/bin/env python3
"""Programs that keep their files open live through a studio's routine: restarts, nights, waves and a power cut.

    routine.py SEED OUT [EVENT...]        with larkfs on PATH, as root

Every call goes into OUT/history.jsonl, which is judged at the end. Exits with 1 if a look or a snapshot is old or
wrong, a save or a count is lost, or a call fails although its node was neither stopped nor killed.
"""

import collections
import contextlib
import fcntl
import itertools
import json
import multiprocessing
import os
import random
import signal
import struct
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path += [str(Path(__file__).resolve().parents[1] / it) for it in ("bugs/scripts", "posix/scenarios")]
from common import Cluster, each, run, say  # noqa: E402
from mappings import Mapping  # noqa: E402

Record = dict[str, Any]
STORES, CACHES = [0, 1, 2, 3, 4], [5, 6]
NODES = STORES + CACHES
# These run programs. Each has a scene, a file of cells, and a strip of the one canvas.
USERS = [0, 1, 5]
SUBJECTS = [(kind, node) for kind in ("scene", "cells", "canvas") for node in USERS]
STRIP_BYTES, SCENE_STRIPS, LINE_BYTES = 6000, 40, 700
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2
PATIENCE_SECONDS = 120
RESTARTS = ["restart", "service_restart", *["death_amid_a_restart"] * 3]
EVENTS = ["crash", "night", "waves", "power", *RESTARTS]
chance, out, now = random.Random(int(sys.argv[1])), Path(sys.argv[2]).resolve(), time.monotonic
forks = multiprocessing.get_context("fork")
is_over = forks.RawValue("b")


def note(record: Record) -> None:
    with (out / "history.jsonl").open("ab", 0) as file:
        file.write(json.dumps(record).encode() + b"\n")


@contextlib.contextmanager
def recorded(**record: Any) -> Iterator[Record]:
    record["began"] = now()
    try:
        yield record
    except OSError as error:
        record["error"] = error.strerror
        raise
    finally:
        note(record | {"ended": now(), "at": time.strftime("%T", time.gmtime())})


def strip(version: int) -> bytes:
    return struct.pack("Q", version) * (STRIP_BYTES // 8)


def line(node: int, number: int) -> bytes:
    return f"{node} {number}".encode().ljust(LINE_BYTES - 1) + b"\n"


def place(kind: str, owner: int) -> tuple[str, int, int]:
    """A subject's file, offset and length."""
    if kind == "canvas":
        return kind, USERS.index(owner) * STRIP_BYTES, STRIP_BYTES
    return f"{kind}{owner}", 0, STRIP_BYTES * (SCENE_STRIPS if kind == "scene" else 1)


class Program:
    """It opens and maps each file once, and again only after an error."""

    def __init__(self, node: int) -> None:
        self.node, self.opened = node, now()
        self.files: dict[str, int] = {}
        self.mappings: dict[str, Any] = {}

    def file(self, name: str, flags: int = os.O_RDONLY) -> int:
        if name not in self.files:
            self.files[name] = os.open(name, flags)
        return self.files[name]

    def mapping(self, name: str, flags: int = os.O_RDONLY) -> Any:
        if name not in self.mappings:
            self.mappings[name] = Mapping(self.file(name, flags), len(USERS) * STRIP_BYTES, flags == os.O_RDWR)
        return self.mappings[name]

    def call(self, call: str, **more: Any) -> contextlib.AbstractContextManager[Record]:
        return recorded(call=call, node=self.node, opened=self.opened, **more)

    def scene(self, version: int) -> None:
        with self.call("save", subject=("scene", self.node), version=version):
            with Path(f"draft{self.node}").open("wb", 0) as draft:
                for _ in range(SCENE_STRIPS):
                    assert draft.write(strip(version)) == STRIP_BYTES
                    time.sleep(0.002)
            os.rename(f"draft{self.node}", f"scene{self.node}")

    def cells(self, version: int) -> None:
        with self.call("save", subject=("cells", self.node), version=version):
            file, rest = self.file(f"cells{self.node}", os.O_RDWR), strip(version)
            while rest:
                rest = rest[os.pwrite(file, rest, STRIP_BYTES - len(rest)) :]
            time.sleep(0.05)
            os.fsync(file)

    def canvas(self, version: int) -> None:
        with self.call("save", subject=("canvas", self.node), version=version):
            canvas = self.mapping("canvas", os.O_RDWR)
            canvas.store(place("canvas", self.node)[1], strip(version))
            time.sleep(0.05)
            canvas.sync()

    def log(self, number: int) -> None:
        with self.call("append", number=number) as record:
            record["count"] = os.write(file := self.file("log", os.O_WRONLY | os.O_APPEND), line(self.node, number))
            time.sleep(0.05)
            os.fsync(file)

    def count(self, _: int) -> None:
        with self.call("count") as record:
            fcntl.flock(file := self.file("counter", os.O_RDWR), fcntl.LOCK_EX)
            record["found"] = int(os.pread(file, 9, 0))
            time.sleep(0.05)
            os.pwrite(file, b"%9d" % (record["found"] + 1), 0)
            fcntl.flock(file, fcntl.LOCK_UN)

    def look(self, _: int) -> None:
        for kind, owner in SUBJECTS:
            self.look_at(kind, owner, "." if kind == "scene" else random.choice([".", "descriptor", "mapping"]))

    def look_at(self, kind: str, owner: int, way: str) -> None:
        """A way is one of two words, or a directory."""
        name, offset, length = place(kind, owner)
        with self.call("look", subject=(kind, owner), way=way) as record:
            if way == "mapping":
                seen = self.mapping(name).load(offset, length)
                if len(seen) < length:
                    raise OSError(0, "SIGBUS")
            elif way == "descriptor":
                # A read that an error interrupts gives what it has so far.
                seen = os.pread(self.file(name), length, offset)
                seen += os.pread(self.file(name), length - len(seen), offset + len(seen))
            else:
                seen = Path(way, name).read_bytes()[offset : offset + length]
            record["versions"] = sorted(set(memoryview(seen).cast("Q"))) if len(seen) == length else [-len(seen)]

    def live(self, top: str, step: Callable[["Program", int], None], user: int) -> None:
        os.chdir(top)
        os.setuid(user)
        for number in itertools.takewhile(lambda _: not is_over.value, itertools.count(2)):
            try:
                step(self, number)
            except OSError:
                while self.mappings:
                    self.mappings.popitem()[1].__exit__()
                while self.files:
                    with contextlib.suppress(OSError):
                        os.close(self.files.popitem()[1])
                self.opened = now()
            time.sleep(random.random() * 0.2)


def take_snapshots(cluster: Any) -> None:
    for number in itertools.takewhile(lambda _: not is_over.value, itertools.count()):
        with recorded(call="snapshot", node=(node := random.choice(NODES)), name=f"s{number}", opened=now()) as record:
            status, said = run("larkfs", "snapshot", "take", f"s{number}", cluster.mounts[node], limit=PATIENCE_SECONDS)
            if status != 0:
                record["error"] = said
        time.sleep(random.random() * 3)


class Operator:
    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster

    def start(self, nodes: list[int]) -> None:
        for node in chance.sample(nodes, len(nodes)):
            self.cluster.start(node, options=["--role", "cache" if node in CACHES else "store"])
        assert self.cluster.wait(lambda: all(map(self.cluster.is_mounted, nodes))), f"{nodes} did not all mount"

    @contextlib.contextmanager
    def down(self, nodes: list[int], how: signal.Signals) -> Iterator[None]:
        say(how.name, nodes, time.strftime("%T", time.gmtime()))
        with recorded(call="fault", nodes=nodes, how=how.name):
            for node in nodes:
                self.cluster.processes[node].send_signal(how)
            if how != signal.SIGSTOP:
                statuses = {self.cluster.processes[node].wait(PATIENCE_SECONDS) for node in nodes}
                assert how == signal.SIGKILL or statuses == {0}, f"a stop gave {statuses}"
            yield
            self.start(nodes)

    def restart(self) -> None:
        """As when a package is installed everywhere at once."""
        say("restarts", time.strftime("%T", time.gmtime()))
        answers = each(lambda it: run("larkfs", "restart", it, limit=2 * PATIENCE_SECONDS), self.cluster.mounts)
        assert not any(status != 0 for status, _ in answers), answers

    def death_amid_a_restart(self) -> None:
        node = chance.choice(USERS)
        say("restart of", node)
        words = "larkfs", "restart", "--out-of-turn", self.cluster.mounts[node]
        (command := forks.Process(target=run, args=words)).start()
        time.sleep(chance.random() * 0.6)
        with self.down([chance.choice([node, STORES[-1]])], signal.SIGKILL):
            time.sleep(3)
        command.join()

    def service_restart(self) -> None:
        for node in chance.sample(USERS, len(USERS)):
            with self.down([node], signal.SIGUSR2):
                pass
            time.sleep(2)

    def crash(self) -> None:
        with self.down([chance.choice(USERS)], signal.SIGKILL):
            time.sleep(chance.choice([0.5, 4]))

    def night(self) -> None:
        with self.down(CACHES, chance.choice([signal.SIGTERM, signal.SIGKILL])):
            time.sleep(8)
            assert self.cluster.wait(self.cluster.is_ok, 20), f"with the caches off: {self.cluster.status()}"

    def waves(self) -> None:
        asker = self.cluster.mounts[CACHES[-1]]
        for wave in run("larkfs", "waves", asker)[1].split()[:-1]:
            assert (answer := run("larkfs", "may-stop", "--wait", 90, wave, asker, limit=100))[0] == 0, answer
            with self.down([int(it.removeprefix("node-")) for it in wave.split(",")], signal.SIGTERM):
                said = run("sh", "-c", f"cat {asker}/top/scene* > {asker}/proof", limit=PATIENCE_SECONDS)
                assert said[0] == 0, f"with {wave} stopped: {said}"

    def power(self) -> None:
        """The disks lose what was not synced. Keepers outlive only this kind of cut, so their ids are synced here."""
        run("sync", *(self.cluster.disk(node) / "data/keeper" for node in NODES))
        with self.down(NODES, signal.SIGSTOP):
            for node in NODES:
                root = os.open(self.cluster.disk(node), os.O_RDONLY)
                fcntl.ioctl(root, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
                os.close(root)
            for node in NODES:
                self.cluster.processes[node].kill()
                self.cluster.processes[node].wait()
                assert self.cluster.wait(lambda it=node: run("umount", self.cluster.disk(it))[0] == 0)
                assert run("mount", "-oloop", self.cluster.home / f"{node}.img", self.cluster.disk(node))[0] == 0


def wrong_looks(calls: dict[str, list[Record]]) -> Iterator[tuple[str, Record]]:
    snapshots = {f".snapshot/{it['name']}": it for it in calls["snapshot"]}
    saves = {subject: [it for it in calls["save"] if tuple(it["subject"]) == subject] for subject in SUBJECTS}
    for look in (it for it in calls["look"] if "versions" in it):
        span, its = snapshots.get(look["way"], look), saves[tuple(look["subject"])]
        saved = max((it["version"] for it in its if it["ended"] < span["began"] and "error" not in it), default=1)
        begun = max((it["version"] for it in its if it["began"] < span["ended"]), default=1)
        is_mixed = look["subject"][0] == "scene" and len(look["versions"]) > 1
        if is_mixed or look["versions"][0] < saved or look["versions"][-1] > begun:
            yield f"a wrong {span['call']} of {look['subject'][0]}", look | {"allowed": (saved, begun)}


def needless_errors(calls: dict[str, list[Record]]) -> Iterator[tuple[str, Record]]:
    def excuses(fault: Record, call: Record) -> bool:
        # A crash can fail a file for good.
        since = call["began"] if fault["how"] == "SIGTERM" else call["opened"]
        may_fail = fault["how"] != "SIGUSR2" and call["node"] in fault["nodes"]
        return may_fail and since < fault["ended"] and fault["began"] < call["ended"]

    for call in itertools.chain(*calls.values()):
        if "error" in call and not any(excuses(fault, call) for fault in calls["fault"]):
            yield f"{call['call']} {call.get('subject', [''])[0]} gave {call['error'][:80]}", call


def losses(calls: dict[str, list[Record]]) -> Iterator[tuple[str, Record]]:
    lines = collections.Counter(Path("log").read_bytes().splitlines(keepends=True))
    for append in calls["append"]:
        if lines.pop(line(append["node"], append["number"]), 0) not in ((0, 1) if "error" in append else (1,)):
            yield "an append is lost or doubled", append
    yield from (("the log has a broken line", {"line": it.split(), "bytes": len(it)}) for it in lines)
    counts = sorted((it for it in calls["count"] if "error" not in it), key=lambda it: it["found"])
    for count, later in itertools.pairwise([*counts, {"found": int(Path("counter").read_bytes())}]):
        if later["found"] <= count["found"]:
            yield "a count is lost", count


def judge() -> bool:
    calls = collections.defaultdict(list, fault=list[Record]())
    for record in map(json.loads, (out / "history.jsonl").read_text().splitlines()):
        calls[record["call"]].append(record)
    broken = collections.defaultdict(list)
    for rule, record in [*wrong_looks(calls), *needless_errors(calls), *losses(calls)]:
        broken[rule].append(record)
    for rule, records in broken.items():
        say(f"BROKEN {len(records)} times: {rule}: {records[0]}")
    say("VIOLATED" if broken else "held", {call: sum("error" not in it for it in its) for call, its in calls.items()})
    return bool(broken)


def look_at_everything(node: int) -> None:
    records = map(json.loads, (out / "history.jsonl").read_text().splitlines())
    snapshots = [f".snapshot/{it['name']}" for it in records if it["call"] == "snapshot" and "error" not in it]
    for way, (kind, owner) in itertools.product([".", *snapshots], SUBJECTS):
        with contextlib.suppress(OSError):
            Program(node).look_at(kind, owner, way)


def main(cluster: Any) -> bool:
    operator = Operator(cluster)
    cluster.start(0, is_first=True)
    operator.start(NODES[1:])
    assert cluster.wait(cluster.is_ok), "the cluster did not start"
    os.umask(0)
    (out / "history.jsonl").touch()
    (top := Path(cluster.mounts[0], "top")).mkdir()
    for name, offset, length in itertools.starmap(place, SUBJECTS):
        (top / name).write_bytes(strip(1) * ((offset + length) // STRIP_BYTES))
    (top / "log").touch()
    (top / "counter").write_text("0")
    steps = [Program.scene, Program.cells, Program.canvas, Program.log, Program.count, Program.look]
    programs = [forks.Process(target=take_snapshots, args=[cluster], daemon=True)]
    for node, (user, step) in itertools.product(USERS, enumerate(steps, 60_000)):
        arguments, name = (f"{cluster.mounts[node]}/top", step, user), f"{step.__name__} on {node}"
        programs.append(forks.Process(target=Program(node).live, args=arguments, name=name, daemon=True))
    for program in programs:
        program.start()
    for event in sys.argv[3:] or chance.sample(EVENTS, len(EVENTS)):
        time.sleep(2 + chance.random() * 2)
        getattr(operator, event)()
    time.sleep(3)
    is_over.value = True
    cluster.wait(lambda: not any(it.is_alive() for it in programs), PATIENCE_SECONDS)
    assert not (stuck := [it for it in programs if it.exitcode != 0]), f"these have hung or crashed: {stuck}"
    with contextlib.chdir(f"{cluster.mounts[CACHES[-1]]}/top"):
        look_at_everything(CACHES[-1])
        return judge()


out.mkdir()
os.environ["KEEP_LOGS"] = str(out)
with tempfile.TemporaryDirectory() as home:
    Path(home).chmod(0o755)
    with Cluster("larkfs", f"{home}/c", len(NODES), "--capacity", "1GiB", volume="2G") as studio:
        is_violated = main(studio)
sys.exit(is_violated)
