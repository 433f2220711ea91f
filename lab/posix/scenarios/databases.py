"""SQLite and LMDB keep every commit that they have confirmed, while their programs and nodes are killed and paused."""

import itertools
import sqlite3
import threading

from scenario import *

# Debian installs the module only for its own interpreter.
PYTHON = "/usr/bin/python3"
# Each commit adds the next number, which it then prints. A program that meets an error ends, and is started again.
SQLITE = """
import sqlite3, sys, time
db = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=2)
db.execute(f"pragma journal_mode={sys.argv[2]}")
db.execute(f"pragma synchronous={sys.argv[3]}")
for turn in range(int(sys.argv[5])):
    db.execute("begin immediate")
    (count,), = db.execute("select count from total")
    db.execute("insert into rows values(?, ?, randomblob(9000))", (count, sys.argv[4]))
    db.execute("update total set count = count + 1")
    db.execute("commit")
    print(count, flush=True)
    time.sleep(0.02)
"""
LMDB = """
import lmdb, sys, time
db = lmdb.open(sys.argv[1], map_size=1 << 26)
for turn in range(int(sys.argv[3])):
    with db.begin(write=True) as change:
        count = change.stat(db.open_db())["entries"]
        change.put(b"%d" % count, sys.argv[2].encode())
    print(count, flush=True)
    time.sleep(0.02)
"""
READ_LMDB = """
import lmdb, sys
for key, writer in lmdb.open(sys.argv[1]).begin().cursor():
    print(key.decode(), writer.decode())
"""
COMMITS_PER_RUN = 100


class Writer(threading.Thread):
    """Keeps one program running, and notes which of its runs has confirmed which commit."""

    runs = itertools.count()

    def __init__(self, *arguments):
        super().__init__(daemon=True)
        self.arguments, self.confirmed, self.process, self.is_over = arguments, [], None, False
        self.start()

    def run(self):
        while not self.is_over:
            name = f"run{next(self.runs)}"
            command = [PYTHON, "-c", *self.arguments, name, str(COMMITS_PER_RUN)]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as self.process:
                for line in self.process.stdout:
                    self.confirmed += [(int(line), name)] if line.endswith("\n") else []
            time.sleep(0.2)

    def kill(self):
        self.process and self.process.kill()


def await_progress(databases):
    counts = lambda: [sum(len(writer.confirmed) for writer in writers) for writers in databases]
    before = counts()
    try:
        eventually(lambda: all(now >= then + 5 for now, then in zip(counts(), before)))
    finally:
        print(f"the commits have gone from {before} to {counts()}", flush=True)


def torment(databases, strikes):
    """Strikes node 0, and the programs."""
    writers = [writer for writers in databases for writer in writers]
    try:
        for strike in strikes:
            await_progress(databases)
            if strike == "programs":
                for writer in writers:
                    writer.kill()
            else:
                with down(0, by=strike):
                    time.sleep(4 if strike == "pause" else 0)
                # A program that waits for another's mutex on a mount that has died is never woken.
                for writer in writers if strike != "pause" else []:
                    writer.arguments[0] is LMDB and writer.kill()
        await_progress(databases)
    finally:
        for writer in writers:
            writer.is_over = True
        while any(writer.is_alive() for writer in writers):
            for writer in writers:
                writer.kill()
            time.sleep(0.05)


def assert_kept(writers, rows, what):
    lost = sorted({commit for writer in writers for commit in writer.confirmed} - set(rows))
    assert not lost, f"{what} has lost {lost}"
    equal(sorted(number for number, _ in rows), list(range(len(rows))))


def connect(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=WAIT_SECONDS_MAX))


def create(path, mode):
    with connect(path) as db:
        db.execute(f"pragma journal_mode={mode}")
        db.executescript("create table rows(number unique, writer, data); create table total as select 0 as count")


def keep_commits(sqlite_dirs, lmdb_dirs, witness, strikes):
    """Each directory stands for one writer. `sqlite_dirs` has them by journal mode."""
    sqlite = {}
    for mode, dirs in sqlite_dirs.items():
        create(dirs[0] / mode, mode)
        sqlite[mode] = [Writer(SQLITE, dir / mode, mode, "full") for dir in dirs]
    sh(f"{PYTHON} -c 'import lmdb; lmdb.open(\"lmdb\")'", cwd=lmdb_dirs[0])
    lmdb = [Writer(LMDB, dir / "lmdb") for dir in lmdb_dirs]
    torment([*sqlite.values(), lmdb], strikes)
    for mode, writers in sqlite.items():
        with connect(witness / mode) as db:
            equal(db.execute("pragma integrity_check").fetchall(), [("ok",)])
            assert_kept(writers, rows := db.execute("select number, writer from rows").fetchall(), mode)
            equal(db.execute("select count from total").fetchall(), [(len(rows),)])
    lines = subprocess.check_output([PYTHON, "-c", READ_LMDB, witness / "lmdb"], text=True).splitlines()
    assert_kept(lmdb, [(int(number), writer) for number, writer in map(str.split, lines)], "lmdb")


@scenario
def databases_keep_their_commits(a, b, c, *_):
    # WAL mode and LMDB share memory among their programs, so they are for one machine at a time.
    sqlite_dirs = {"delete": (a, a, b), "truncate": (a, a, b), "persist": (a, a, b), "wal": (a, a)}
    keep_commits(sqlite_dirs, (a, a), c, ["pause", "programs", "pause", "kill", "programs", "pause", "kill-with-guard"])


@scenario
def so_do_those_that_share_memory_although_a_second_machine_keeps_trying(a, b, c, *_):
    # It gets in whenever the first is away or has closed the database, and must be refused at all other times.
    keep_commits({"wal": (a, a, b)}, (a, a, b), c, ["pause", "programs", "pause", "kill"])


@scenario
def databases_with_no_journal_on_disk_are_shared_between_machines(a, b, c, *_):
    # Nothing is killed or paused, since SQLite itself cannot recover from that in these modes.
    def commit(dir, mode):
        with connect(dir / mode) as db:
            db.execute(f"pragma journal_mode={mode}")
            for _ in range(10):
                db.executescript(
                    "begin immediate; insert into rows select count, '', randomblob(9000) from total;"
                    "update total set count = count + 1; commit"
                )

    for mode in "memory", "off":
        create(a / mode, mode)
        together(commit, (a, a, b, c), [mode] * 4)
        with connect(c / mode) as db:
            equal(db.execute("pragma integrity_check").fetchall(), [("ok",)])
            equal(sorted(number for number, in db.execute("select number from rows")), list(range(40)))


@scenario
def a_database_that_shares_memory_is_refused_to_a_second_machine(a, b, *_):
    create(a / "wal", "wal")
    for program, name, *arguments in (SQLITE, "wal", "wal", "normal"), (LMDB, "lmdb"):
        command = lambda dir, commits: [PYTHON, "-c", program, dir / name, *arguments, "writer", str(commits)]
        works = lambda dir: subprocess.run(command(dir, 1), capture_output=True).returncode == 0
        # It keeps the database open when it has finished.
        first = command(a, 1)
        first[2] += "sys.stdin.read()"
        with subprocess.Popen(first, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout.readline()
            assert not works(b) and works(a), name
        assert works(b), name


main()
