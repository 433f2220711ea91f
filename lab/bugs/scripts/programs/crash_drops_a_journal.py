"""A node's crash drops the journal of an SQLite transaction, with `synchronous=OFF`. Every committed row must stay.

Another job of the same user has a file locked meanwhile, and has lost nothing. It must not fail.
"""

from databases import before_crash, end, sqlite, start_again
from mounts import Program, judge

ROWS = 400


def case(cluster):
    here, there = (f"{mount}/shots.db" for mount in cluster.mounts[:2])
    maker, job, bystander = sqlite(there), sqlite(here), Program()
    maker(f"""db.executescript('''create table shots(id integer primary key, notes); create table frames(pixels);
        with recursive n(i) as (select 1 union all select i + 1 from n where i < {ROWS})
        insert into shots select i, zeroblob(3000) from n''').close()""")
    bystander(f"own = os.open('{cluster.mounts[0]}/own', os.O_RDWR | os.O_CREAT); fcntl.lockf(own, fcntl.LOCK_EX)")
    job("add = lambda count: not any(sql('insert into frames values(zeroblob(9000))') for _ in range(count))")
    job("sql('pragma synchronous=OFF'), sql('begin')")
    began = before_crash(job, cluster.processes[0], "sql('delete from shots where id <= 40'), add(30)")
    assert began == ([], True), f"the transaction did not begin: {began}"
    start_again(cluster, 0)
    # New pages need no journal. They overflow SQLite's cache, which then writes the old pages too.
    print("the inserts worked:", job("add(500)"))
    # An error may have ended the transaction already.
    print("its end:", job("db.in_transaction and (sql('delete from shots'), sql('rollback')), db.close()"))
    beside = bystander("os.write(own, b'new'), fcntl.lockf(own, fcntl.LOCK_UN), os.close(own)")
    checker = sqlite(there)
    found = checker("sql('select count(*) from shots'), sql('pragma integrity_check')")
    end(maker, checker, job, bystander)
    print(f"of {ROWS} rows, another machine finds {str(found)[:200]}; the other job's calls gave {beside}")
    return found != ([(ROWS,)], [("ok",)]) or beside != (3, None, None)


judge(case, 3)
