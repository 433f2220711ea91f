"""A node's crash drops the writes of a partial checkpoint, which SQLite's shared memory records as made.

Every confirmed commit must stay. Another job of the same user has a database of its own open, and must not fail.
"""

from databases import end, sqlite, start_again
from mounts import Program, judge

ROWS = 600
BACKFILLED = slice(96, 100)


def case(cluster):
    here, there = (f"{mount}/shots.db" for mount in cluster.mounts[:2])
    writer, reader, bystander, watcher = sqlite(here), sqlite(here), sqlite(f"{here}2"), Program()
    bystander("sql('pragma journal_mode=wal'), sql('create table log(line)')")
    writer(f"""db.executescript('''pragma journal_mode=wal; create table shots(id integer primary key, take, notes);
        with recursive n(i) as (select 1 union all select i + 1 from n where i < {ROWS})
        insert into shots select i, 0, zeroblob(3000) from n;
        create table log(line); pragma wal_checkpoint(truncate)''').close()""")
    assert writer("sql('update shots set take = 1')") == [], "the commit failed"
    reader("sql('begin'), sql('select count(*) from shots')"), writer("sql('insert into log values(1)')")
    # SQLite stores this count after the checkpoint's last write, and before the unlock that saves it.
    watcher(f"index = mmap.mmap(os.open('{here}-shm', os.O_RDONLY), 4096, prot=mmap.PROT_READ)")
    watcher.begin(f"while index[{BACKFILLED}] == bytes(4): pass\nos.kill({cluster.processes[0].pid}, signal.SIGKILL)")
    writer.begin("sql('pragma wal_checkpoint')")
    assert watcher.end() is None, "the checkpoint did not begin"
    start_again(cluster, 0)
    print("the checkpoint:", writer.end(), "the reader's end:", reader("sql('commit')"))
    newcomer = sqlite(here)
    # SQLite tries for ten seconds if it is refused a lock, and the others' leaving ends that.
    answer = newcomer("sql('select count(*) from shots'), sql('insert into log values(2)')", limit=3)
    end(watcher), writer("db.close()"), reader("db.close()")
    print("a new program:", answer, newcomer.end() if answer == "waits" else "", newcomer("db.close()"))
    beside = bystander("sql('insert into log values(1)')")
    end(writer, reader, newcomer, bystander)
    checker = sqlite(there)
    takes = checker("sql('select take, count(*) from shots group by take')")
    end(checker)
    print(f"{ROWS} rows were committed with take 1, and another machine finds {takes}; the other job got {beside}")
    return takes != [(1, ROWS)] or beside != []


judge(case, 3)
