"""What the keeper does for a node that is silent, and what becomes of the mount when the keeper itself fails.

No node crashes more than twice, since the next scenario would then wait for its quarantine.
"""

import os
import signal
import time
from pathlib import Path

from actors import Actor
from scenario import children_of, down, equal, eventually, fault, main, save, scenario, sh

MIB = 1 << 20
# Longer than a lease.
LAPSE_SECONDS = 3


def keeper_of(dir):
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    data = [source for source, mount, *_ in mounts if mount == str(dir.parent)][-1]
    return int(Path(data, "keeper").read_text().split()[0])


def assert_waits(program, line):
    program.begins(line)
    assert not program.has_answered(0.3), f"{line} gave {program.answer()!r:.100} on a node that is away"


@scenario
def a_sweep_goes_round_the_pages_that_waiting_calls_have_locked(a, b, *_):
    for by in "pause", "kill", "cut":
        (a / by).write_bytes(b"o" * 32 * MIB)
        begin = f"m = Mapping(f := os.open('{by}', O_RDONLY), 32 << 20, advice=1)"
        with Actor(b, begin) as filler, Actor(b, begin, "m.load(31 << 20, 1)") as looker:
            fault(by, 1)
            filler.begins("os.posix_fadvise(f, 0, 2 << 20, os.POSIX_FADV_WILLNEED), m.load(9 << 20, 1)")
            save(a / by, b"n", 31 * MIB)
            assert_waits(looker, "m.load(31 << 20, 1)")
            fault({"pause": "resume", "kill": "restart", "cut": "heal"}[by], 1)
            equal((filler.answer(), looker.answer()), ((None, b"o"), b"n"))
        fault("await-health", 0)


@scenario
def stores_that_the_keeper_has_taken_are_saved_once_the_node_is_back(a, b, *_):
    for by in "pause", "kill":
        (a / by).write_bytes(b"o" * 4 * MIB)
        with Actor(b, f"m = Mapping(os.open('{by}', O_RDWR), 4 << 20, True)", "m.store(0, b'n' * (3 << 20))") as job:
            with down(1, by=by):
                time.sleep(LAPSE_SECONDS)
                assert_waits(job, "m.load((3 << 20) - 1, 2)")
            equal(job.answer(), b"no")
            job.does("m.sync()")
            equal((a / by).read_bytes().count(b"n"), 3 * MIB)


@scenario
def an_unmapping_waits_for_a_node_that_is_away_and_its_pages_stay_out_of_sight(a, b, *_):
    for by, pages in ("pause", 1), ("cut", 256):
        (a / by).write_bytes(b"o" * MIB)
        begin = f"m = Mapping(f := os.open('{by}', O_RDWR), 1 << 20, True)", "os.close(f)"
        with Actor(b, *begin) as job, Actor(b, *begin, "m.load(0, 1 << 20)") as looker:
            job.does(f"m.store(0, b's' * {pages} * 4096)")
            with down(1, by=by):
                job.begins("m.__exit__()")
                time.sleep(LAPSE_SECONDS)
                assert_waits(looker, f"m.load({pages} * 4096 - 1, 1)")
                assert not job.has_answered(0), "munmap has returned with its stores unsaved"
            equal((job.answer(), (a / by).read_bytes().count(b"s"), looker.answer()), (None, pages * 4096, b"s"))


@scenario
def many_dirty_pages_do_not_keep_the_page_behind_them_in_sight(a, b, *_):
    sh("truncate --size 257M f", a)
    with Actor(b, "m = Mapping(os.open('f', O_RDWR), 257 << 20, True)", "m.load(256 << 20, 1)") as job:
        job.does("for at in range(256): m.store(at << 20, b's' * (1 << 20))")
        with down(1, by="pause"):
            save(a / "f", b"n", 256 * MIB)
            assert_waits(job, "m.load(256 << 20, 1)")
        assert job.answer() in (b"n", b"")
    (a / "f").unlink()


@scenario
def nor_do_they_hang_a_node_whose_lease_ends_amid_their_recall(a, b, *_):
    sh("truncate --size 513M f", a)
    with Actor(b, "m = Mapping(os.open('f', O_RDWR), 513 << 20, True)") as job, Actor(a) as saver:
        job.does("m.store(0, b's'), m.sync()", "for at in range(512): m.store(at << 20, b's' * (1 << 20))")
        saver.begins("os.pwrite(f := os.open('f', O_WRONLY), b'n', 512 << 20), os.close(f)")
        time.sleep(0.05)
        with down(1, by="pause"):
            equal(saver.answer(), (1, None))
        job.begins("m.load(512 << 20, 1)")
        assert job.answer() in (b"n", b"")
    (a / "f").unlink()


@scenario
def a_copy_does_not_stop_at_the_old_end_of_a_file(*dirs):
    a, b = dirs[0], dirs[2]
    for by in "pause", "kill":
        sh("printf old > grown; printf same > same", a)
        begin = "grown, same, out = os.open('grown', 0), os.open('same', 0), os.open('out', O_WRONLY | O_CREAT)"
        with Actor(b, begin) as sender, Actor(b, begin) as copier, Actor(b, begin) as bystander:
            with down(2, by=by):
                save(a / "grown", b"more", 3)
                assert_waits(sender, "os.sendfile(os.memfd_create('copy'), grown, 3, 99)")
                assert_waits(copier, "os.copy_file_range(grown, out, 99, 3)")
                assert_waits(bystander, "os.copy_file_range(same, out, 99)")
            equal((sender.answer(), copier.answer(), bystander.answer()), (4, "EPERM", 4))
            copier.gets(4, "os.copy_file_range(grown, out, 99, 3)")


@scenario
def a_copy_on_a_stopped_node_fails_and_reports_no_old_end(*dirs):
    a, b = dirs[0], dirs[2]
    (a / "grown").write_text("old")
    # Older kernels give every refusal that one error.
    error = "EIO" if tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 14) else "EPERM"
    with Actor(b, "grown, out = os.open('grown', 0), os.memfd_create('copy')", "os.read(grown, 3)") as sender:
        with down(2, by="stop"):
            save(a / "grown", b"more", 3)
            sender.gets(error, "os.sendfile(out, grown, 0, 99)", "os.sendfile(out, grown, 3, 99)")
        sender.gets(4, "os.sendfile(out, grown, 3, 99)")


@scenario
def a_copy_is_refused_only_once_though_one_lapse_follows_another(*dirs):
    a, b = dirs[0], dirs[2]
    (a / "grown").write_text("old")
    with Actor(b, "grown, out = os.open('grown', 0), os.open('out', O_WRONLY | O_CREAT)") as copier:
        with down(2, by="pause"):
            save(a / "grown", b"more", 3)
            for _ in range(2):
                copier.begins("os.copy_file_range(grown, out, 99, 3)")
            time.sleep(0.2), fault("resume", 2), os.stat(b / "grown"), time.sleep(0.1)
            fault("pause", 2), time.sleep(LAPSE_SECONDS)
        equal((copier.answer(), copier.answer()), ("EPERM", 4))


@scenario
def nor_does_one_through_a_handle_whose_stores_were_overtaken(a, b, *_):
    (a / "f").write_text("old")
    with Actor(b, "m = Mapping(f := os.open('f', O_RDWR), 3, True)", "m.store(0, b'own')") as job:
        with down(1, by="pause"):
            save(a / "f", b"new")
        job.gets("EIO", "os.fsync(f)")
        time.sleep(1), save(a / "f", b"more", 3)
        job.gets("EIO", "os.sendfile(os.memfd_create('copy'), f, 3, 99)")


@scenario
def a_running_program_cannot_be_overwritten_nor_a_half_written_one_run(a, b, *_):
    sh("cp /bin/sleep running; cp /bin/sleep written", a)
    with Actor(b, "from subprocess import Popen", "job = Popen(['./running', '60'])") as user:
        user.does("f = os.open('written', O_WRONLY)")
        user.gets("ETXTBSY", "os.open('running', O_RDWR)", "os.truncate('running', 0)", "Popen('./written').pid")
        user.does("job.kill(), job.wait(), os.close(f), os.open('running', O_RDWR)")
        user.gets(0, "Popen(['./written', '0']).wait()")


@scenario
def programs_can_be_killed_while_their_node_is_away(*dirs):
    a, b = dirs[0], dirs[2]
    (a / "f").write_text("old")
    for by in "pause", "kill":
        calls = "os.mkdir('never')", "Mapping(f, 3).load(0, 3)", "os.sendfile(os.memfd_create('copy'), f, 0, 3)"
        programs = [Actor(b, "f = os.open('f', O_RDONLY)") for _ in calls]
        with down(2, by=by):
            time.sleep(LAPSE_SECONDS)
            for program, call in zip(programs, calls, strict=True):
                with program:
                    assert_waits(program, call)
    equal(os.listdir(b), ["f"])


@scenario
def a_keeper_that_is_killed_or_frozen_is_replaced(*dirs):
    a, b = dirs[0], dirs[3]
    (a / "f").write_text("00")
    with Actor(b, "m = Mapping(os.open('f', O_RDONLY), 2)", "m.load(0, 2)") as job:
        for harm in signal.SIGKILL, signal.SIGSTOP:
            os.kill(former := keeper_of(b), harm)
            eventually(lambda former=former: keeper_of(b) != former)
            with down(3, by="kill"):
                save(a / "f", b"%02d" % harm)
                assert_waits(job, "m.load(0, 2)")
            equal(job.answer(), b"%02d" % harm)
        os.kill(former, signal.SIGCONT)
        eventually(lambda: not Path(f"/proc/{former}/fd/0").exists())


@scenario
def reads_stop_by_themselves_if_the_keeper_is_frozen_with_its_node(a, b, *_):
    (a / "f").write_text("old")
    with Actor(b, "f = os.open('f', O_RDONLY)", "os.pread(f, 3, 0)") as job:
        with down(1, by="pause"):
            os.kill(keeper := keeper_of(b), signal.SIGSTOP)
            try:
                save(a / "f", b"new")
                assert_waits(job, "os.pread(f, 3, 0)")
            finally:
                os.kill(keeper, signal.SIGCONT)
        equal(job.answer(), b"new")


@scenario
def attributes_are_no_longer_used_once_a_dead_nodes_pages_have_gone(*dirs):
    """Their timeouts would last for another second, and the node's lease can end sooner."""
    for name in "f", "unopened":
        (dirs[0] / name).write_text("old")
    look = "os.fstat(f).st_size"
    looker = Actor(dirs[4], "f = os.open('unopened', os.O_PATH)")
    with looker, Actor(dirs[4], "m = Mapping(os.open('f', O_RDONLY), 3)", "m.load(0, 3)") as mapper:
        looker.gets(3, look, look, look)
        with down(4, by="kill"):
            while not mapper.begins("m.load(0, 3)") and mapper.has_answered(0.3):
                mapper.answer()
            assert_waits(looker, look)
        equal(looker.answer(), 3)


@scenario
def a_stop_saves_everything_and_open_files_work_again_after_the_next_start(a, b, *_):
    (a / "mapped").write_text("old")
    with Actor(b, "m = Mapping(os.open('mapped', O_RDWR), 3, True)", "m.store(0, b'new')") as job:
        job.does("log = os.open('log', O_WRONLY | O_CREAT)", "os.write(log, b'first')")
        with down(1, by="stop"):
            equal([(a / name).read_text() for name in ("mapped", "log")], ["new", "first"])
            job.gets("ENOTCONN", "os.write(log, b'lost')", "os.listdir()")
            job.gets(b"", "m.load(0, 3)")
        job.gets(b"new", "m.load(0, 3)")
        job.does("os.write(log, b' second'), os.close(log)")
    equal((a / "log").read_text(), "first second")


@scenario
def a_planned_restart_tears_no_append(a, b, *_):
    begin = "log = os.open('records', O_RDWR | O_CREAT | O_APPEND)"
    with Actor(a, begin) as other, Actor(b, begin) as job:
        for writer, letter in (other, "a"), (job, "b"):
            loop = f"while not Path('enough').exists(): os.write(log, b'{letter}' * 4999 + b'.')"
            writer.begins(loop, is_question=False)
        for _ in range(3):
            time.sleep(0.2), os.kill(fault("none", 1), signal.SIGUSR2)
            eventually(lambda: not fault("none", 1))
            fault("restart", 1)
        (a / "enough").touch()
        equal((other.answer(), job.answer()), (None, None))
    shapes = {(record.count(b"a"), record.count(b"b")) for record in (a / "records").read_bytes().split(b".")}
    equal(shapes, {(4999, 0), (0, 4999), (0, 0)})
    (a / "records").unlink()


@scenario
def a_planned_restart_only_delays_a_program_that_is_writing(a, b, *_):
    with Actor(b, "log, count = os.open('log', O_WRONLY | O_CREAT), 0", "import time") as job:
        loop = "while not Path('over').exists(): count += os.write(log, b'x'); time.sleep(0.001)"
        job.begins(loop, is_question=False)
        time.sleep(0.3), os.kill(fault("none", 1), signal.SIGUSR2)
        eventually(lambda: not fault("none", 1))
        fault("restart", 1), time.sleep(0.3), (a / "over").touch()
        equal(job.answer(), None)
        job.does("os.close(log)")
        job.gets((a / "log").stat().st_size, "count")


@scenario
def larkfs_restart_keeps_all_that_programs_hold_and_renews_the_keeper(a, b, *_):
    (a / "mapped").write_text("old")
    begin = "whole, part = (os.open(name, O_RDWR | O_CREAT) for name in ('whole', 'part'))"
    with Actor(b, begin) as job, Actor(a, begin) as waiter, Actor(a, begin) as poller, Actor(b) as copier:
        job.does("fcntl.flock(whole, fcntl.LOCK_EX), fcntl.lockf(part, fcntl.LOCK_EX, 5)")
        job.does("m, log = Mapping(os.open('mapped', O_RDWR), 3, True), os.open('log', O_WRONLY | O_CREAT)")
        waiter.begins("fcntl.flock(whole, fcntl.LOCK_EX)")
        loop = "while libc.lockf(part, os.F_TEST, 0) and libc.lockf(part, os.F_TLOCK, 0): pass"
        poller.begins(loop, is_question=False)
        copier.does("Path('source').write_text('bytes')")
        copier.does("f, null = os.open('source', 0), os.open('/dev/null', O_WRONLY)")
        copier.begins("while os.sendfile(null, f, 0, 9) == 5: pass", is_question=False)
        for count in range(2):
            job.does(f"m.store(0, b'{count}'), os.write(log, b'{count}')")
            former, node = keeper_of(b), fault("restart-in-place", 1)
            assert keeper_of(b) != former and fault("none", 1) == node
            for other in waiter, poller, copier:
                assert not other.has_answered(0.1), f"a call ended, with {other.answer()}"
            job.gets(b"%dld" % count, "m.load(0, 3)")
            job.gets(str(b), "os.getcwd()")
            eventually(lambda former=former: not Path(f"/proc/{former}/fd/0").exists())
        equal(len(children_of(node)), 1)
        job.does("os.close(log), fcntl.flock(whole, fcntl.LOCK_UN), fcntl.lockf(part, fcntl.LOCK_UN)")
        equal([waiter.answer(), poller.answer()], [None, None])
        equal([(a / name).read_text() for name in ("mapped", "log")], ["1ld", "01"])


@scenario
def a_planned_restart_shows_no_half_of_a_write(a, b, *_):
    """The kernel sends each of these writes in two pieces."""
    begin = "f = os.open('sparse', O_RDWR | O_CREAT)"
    with Actor(b, begin, "at = 3000") as job, Actor(a, begin, "ends = set()") as watcher:
        job.begins("while not Path('halt').exists(): os.pwrite(f, bytes(2000), at); at += 8192", is_question=False)
        for _ in range(6):
            time.sleep(0.1), os.kill(fault("none", 1), signal.SIGUSR2)
            eventually(lambda: not fault("none", 1))
            watcher.does("ends.add(os.fstat(f).st_size % 8192)")
            fault("restart", 1)
        (a / "halt").touch()
        equal(job.answer(), None)
        watcher.gets({5000}, "ends - {0}")
    (a / "sparse").unlink()


main()
