"""Everyday programs, run from several nodes in turn or at once."""

import sqlite3

from tools import *

GIT = "git -c user.name=Artist -c user.email=artist@example.com -c gc.auto=0 -c commit.gpgsign=false"


@scenario
def git_works_from_alternating_nodes(*dirs):
    with tempfile.TemporaryDirectory() as origin:
        sh(f"cp -r {HERE}/../../../protocol . && {GIT} init -q && {GIT} add . && {GIT} commit -qm first", cwd=origin)
        sh(f"{GIT} clone -q {origin} repo", cwd=dirs[0])
    for turn in range(10):
        repo = dirs[(turn + 1) % len(dirs)] / "repo"
        equal(sh(f"{GIT} status --porcelain", cwd=repo), "")
        sh(f"echo {turn} >> notes; head -c 300000 /dev/urandom > blob; {GIT} add .; {GIT} commit -qm {turn}", cwd=repo)
        if turn % 4 == 3:
            sh(f"{GIT} gc -q --prune=now", cwd=repo)
    sh(f"{GIT} fsck --full --strict", cwd=dirs[1] / "repo")
    equal(sh(f"{GIT} rev-list --count HEAD", cwd=dirs[2] / "repo"), "11\n")


@scenario
def rsync_there_and_back_changes_nothing(a, b, *_):
    with tempfile.TemporaryDirectory() as local:
        sh(f"cp -r {HERE}/../../../protocol tree", cwd=local)
        os.setxattr(f"{local}/tree/base/Cargo.toml", "user.take", b"3")
        extras = f"""
            head -c 5000000 /dev/urandom > big; ln big base/same; ln -s ../big map/soft; mkfifo fifo
            truncate -s 3000000 sparse; setfacl -m u:{NOBODY}:r big; setfacl -d -m g:{NOBODY}:rx host
            chmod 2750 meta; touch -d '1999-12-31 23:59:59.123456789' big"""
        sh(extras, cwd=f"{local}/tree")
        sh(f"rsync -aHAX tree/ {a}/tree/ && rsync -aHAX {b}/tree/ back/", cwd=local)
        equal(sh("rsync -aHAX --checksum --delete --dry-run --itemize-changes tree/ back/", cwd=local), "")


@scenario
def sqlite_is_written_from_three_nodes(a, b, c, d, *_):
    def connect(dir):
        return contextlib.closing(sqlite3.connect(dir / "shots.db", timeout=WAIT_SECONDS_MAX, isolation_level=None))

    def write(dir):
        with connect(dir) as db:
            for _ in range(40):
                db.execute("begin immediate")
                db.execute("insert into shots select count(*), randomblob(9000) from shots")
                db.execute("update total set shots = shots + 1")
                db.execute("commit")

    with connect(a) as db:
        db.executescript("create table shots(id unique, frame); create table total as select 0 as shots")
    together(write, (a, b, c))
    with connect(d) as db:
        equal(db.execute("pragma integrity_check").fetchall(), [("ok",)])
        equal(db.execute("select count(*), max(id), (select shots from total) from shots").fetchall(), [(120, 119, 120)])


@scenario
def a_program_is_compiled_on_one_node_and_run_on_another(a, b, *_):
    for answer in (1, 2):
        (a / "library.c").write_text(f"int answer(void) {{ return {answer}; }}")
        (a / "main.c").write_text("int answer(void); int main(void) { return answer(); }")
        sh("cc -shared -fPIC library.c -o libanswer.so && cc main.c -L. -lanswer '-Wl,-rpath,$ORIGIN' -o main", cwd=a)
        equal(subprocess.call([b / "main"]), answer)


main()
