"""A directory is moved on one node, while another node's kernel has it in its tree."""

import os
import random

from scenario import *


@contextlib.contextmanager
def working_in(path):
    os.chdir(path)
    try:
        yield
    finally:
        os.chdir("/")


@contextlib.contextmanager
def repeating(*steps):
    """Runs each step over and over, in a process of its own."""
    done = Event()

    def repeat(step):
        while not done.is_set():
            step()

    processes = [start(repeat, step) for step in steps]
    try:
        yield
    finally:
        done.set()
        finish(*processes)


def make_tree(top, *paths):
    """Each directory gets a file that says where the directory was made."""
    for path in paths:
        (top / path).mkdir()
        (top / path / "label").write_text(path)


def label(path, dir_fd=None):
    with open(os.open(f"{path}/label", os.O_RDONLY, dir_fd=dir_fd)) as file:
        return file.read()


def lock_noise(top, busy_dirs):
    """Steps that keep the kernel's rename lock taken, and the locks of `busy_dirs`."""

    def rename(name):
        (top / "tmp" / name).touch()
        (top / "tmp" / name).rename(top / "out" / name)

    def create(path):
        path.touch()
        path.unlink()

    make_tree(top, "tmp", "out")
    renames = [lambda name=name: rename(name) for name in "xyz"]
    return renames + [lambda path=top / dir / name: create(path) for dir in busy_dirs for name in "xyz"]


@scenario
def the_parent_of_a_working_directory_is_the_new_one(a, b, *_):
    make_tree(a, "wip", "final", "wip/shot")
    with working_in(b / "wip/shot"):
        for old, new in [("wip", "final"), ("final", "wip")] * 20:
            (a / old / "shot").rename(a / new / "shot")
            equal(label(".."), new)
        (a / "wip/shot").rename(a / "final/shot")
        Path("../render").touch()
        equal([path.parent.name for path in a.glob("*/render")], ["final"])
        (a / "wip").rename(a / "final/shot/wip")
        equal(label("wip"), "wip")


@scenario
def the_parent_of_a_held_directory_is_the_new_one(a, b, *_):
    make_tree(a, "wip", "wip/shot", "wip/shot/take")
    shot, take = os.open(b / "wip/shot", os.O_RDONLY), os.open(b / "wip/shot/take", os.O_PATH)
    # The other node has seen none of these.
    make_tree(a, "done", "done/year", "done/year/film")
    (a / "wip/shot").rename(a / "done/year/film/renamed")
    equal((label("../../..", take), label("..", shot)), ("done/year", "done/year/film"))
    with working_in(take):
        equal(os.getcwd(), str(b / "done/year/film/renamed/take"))


@scenario
def a_directory_that_is_moved_and_removed_during_a_pause_has_its_last_parent(a, b, *_):
    make_tree(a, "wip", "final", "gone")
    names = ["shot", "take", "orphan"]
    for name in names:
        (a / "wip" / name).mkdir()
    # A removed directory lasts while a node with a lease has it open.
    kept = [os.open(a / "wip" / name, os.O_RDONLY) for name in names]
    take, orphan = os.open(b / "wip/take", os.O_RDONLY), os.open(b / "wip/orphan", os.O_RDONLY)
    with working_in(b / "wip/shot"):
        with down(1, by="pause"):
            for name, parent in zip(names, ["final", "final", "gone"]):
                (a / "wip" / name).rename(a / parent / name)
                (a / parent / name).rmdir()
            (a / "gone/label").unlink()
            (a / "gone").rmdir()
        equal((label(".."), label("..", take)), ("final", "final"))
        with fails("ENOENT"):
            os.getcwd()
        with fails("ENOENT", "ESTALE"):
            label("..", orphan)
        equal(os.listdir(b / "final"), ["label"])
    for descriptor in [*kept, take, orphan]:
        os.close(descriptor)


@scenario
def a_directory_is_followed_to_the_top_of_the_mount(a, b, *_):
    make_tree(a, "shot")
    name = f"{a.name}.shot"
    with working_in(b / "shot"):
        (a / "shot").rename(a.parent / name)
        equal(os.getcwd(), str(b.parent / name))
        (a.parent / name).rename(a / "shot")


@scenario
def getcwd_is_right_after_a_move_whose_program_was_killed(a, b, *_):
    for inside in "", "/below":
        top = b / f"top{len(inside)}"
        make_tree(b, top.name, *(f"{top.name}/{path}" for path in ["wip", "wip/shot", "wip/shot/below", "final"]))
        with working_in(f"{top}/wip/shot{inside}"):
            os.stat(a / top.name / "wip/shot")
            # The move waits for the node that has just seen the directory.
            with down(0, by="pause"):
                mover = start(os.rename, top / "wip/shot", top / "final/shot")
                time.sleep(0.3)
                mover.kill(), mover.join()
            time.sleep(3)
            place = "final" if (a / top.name / "final/shot").exists() else "wip"
            limit = time.monotonic() + 10
            eventually(lambda: time.monotonic() > limit or os.readlink("/proc/self/cwd") == f"{top}/{place}/shot{inside}")
            equal(os.getcwd(), f"{top}/{place}/shot{inside}")


@root_scenario
def getcwd_outlasts_a_failed_move_into_a_removed_directory(a, b, *_):
    make_tree(a, "shot")
    (a / "gone").mkdir()
    gone = os.open(b / "gone", os.O_RDONLY)
    (a / "gone").rmdir()
    with working_in(b / "shot"):
        for _ in range(20):
            with fails("ENOENT"):
                os.rename(b / "shot", "shot", dst_dir_fd=gone)
            equal(os.getcwd(), str(b / "shot"))
    os.rename("../shot", "../renamed", src_dir_fd=gone, dst_dir_fd=gone)
    os.close(gone)


@scenario
def getcwd_follows_every_move_above_it(a, b, c, *_):
    make_tree(a, "0", "1", "0/film", "0/film/shot", "0/film/shot/take")
    with working_in(b / "0/film/shot/take"):
        film, shot = "0/film", "shot"
        for turn in range(30):
            mover = (a, c, b)[turn % 3]
            (mover / film).rename(mover / (film := f"{turn // 2 % 2}/film{turn}"))
            equal(os.getcwd(), str(b / film / shot / "take"))
            (mover / film / shot).rename(mover / film / (shot := f"shot{turn}"))
            equal(os.getcwd(), str(b / film / shot / "take"))


@scenario
def getcwd_fails_once_the_directory_is_removed_or_replaced(a, b, *_):
    make_tree(a, "other")
    for turn in map(str, range(10)):
        (a / turn).mkdir()
        (a / "other/successor").mkdir()
        with working_in(b / turn):
            (a / "other/successor").rename(a / turn)
            with fails("ENOENT"):
                os.getcwd()
        with working_in(b / turn):
            (a / turn).rmdir()
            with fails("ENOENT"):
                os.getcwd()


@root_scenario
def a_moved_directory_is_found_while_the_kernels_locks_are_busy(a, b, *_):
    make_tree(a, "todo", "doing", "todo/take", "todo/take/cache", "todo/take/cache/frames")
    with repeating(*lock_noise(b, ["todo"])), working_in(b / "todo/take"):
        for old, new in [("todo", "doing"), ("doing", "todo")] * 15:
            (a / old / "take").rename(a / new / "take")
            equal(os.getcwd(), str(b / new / "take"))
            equal((label(b / new / "take/cache/frames"), label("..")), ("todo/take/cache/frames", new))


@root_scenario
def programs_work_on_in_a_directory_that_keeps_moving(a, b, *_):
    """Their calls lock the directory, and the kernel's rename lock, while they ask for its attributes."""
    make_tree(a, "0", "1", "0/shot", "0/shot/out")

    def save(name):
        Path(name).write_text(name)
        os.rename(name, f"out/{name}")
        assert label("..") in "01"

    with working_in(b / "0/shot"), repeating(*[lambda name=name: save(name) for name in "xyz"]):
        for turn in range(40):
            (a / f"{turn % 2}/shot").rename(a / f"{1 - turn % 2}/shot")
            equal(label(".."), str(1 - turn % 2))


@scenario
def two_nodes_move_directories_that_the_other_holds(a, b, *_):
    """Each node's repair needs the locks that its own rename holds, while that rename waits for the other's repair."""
    make_tree(a, "0", "1", "0/x", "0/y")

    def move(dir, held, name):
        for turn in range(30):
            (dir / f"{turn % 2}/{name}").rename(dir / f"{1 - turn % 2}/{name}")
            assert label("..", held) in "01"

    together(move, (a, b), [os.open(path, os.O_PATH) for path in (a / "0/y", b / "0/x")], "xy")


@root_scenario
def moves_that_a_stopped_node_has_missed_are_found(a, b, *_):
    uses = {
        "read": lambda dir: equal(label(dir / "new/shot/take"), "old/shot/take"),
        "rename": lambda dir: (dir / "new/shot").rename(dir / "old/back"),
        "replace": lambda dir: (dir / "new/shot").rename(dir / "new/empty"),
        "mkdir": lambda dir: (dir / "new/shot").mkdir(exist_ok=True),
        "rmdir": lambda dir: (dir / "new/empty").rmdir(),
    }
    cases = [(f"{name}{turn}", use) for name, use in uses.items() for turn in range(4)]
    for name, _ in [*cases, ("held", None), ("working", None)]:
        (a / name).mkdir()
        make_tree(a / name, "old", "new", "old/shot", "old/shot/take")
        (a / name / "old/empty").mkdir()
        (b / name / "old/shot/take").stat(), (b / name / "old/empty").stat()
    held = os.open(b / "held/old/shot/take", os.O_PATH)
    with working_in(b / "working/old/shot/take"):
        with down(1, by="pause"):
            for dir in a.iterdir():
                (dir / "old/shot").rename(dir / "new/shot")
                (dir / "old/empty").rename(dir / "new/empty")
            (a / "held/old").rename(a / "held/new/shot/take/old")
        eventually(lambda: os.getcwd() == str(b / "working/new/shot/take"))
    with repeating(*lock_noise(b, [])):
        equal((label("old", held), label("../..", held)), ("old", "new"))
        for name, use in cases:
            use(b / name)


@root_scenario
def a_former_ancestor_is_found_below_a_directory_though_the_kernel_cannot_move_that_for_seconds(a, b, c, *_):
    make_tree(a, "old", "new", "old/shot", "old/shot/take", "tmp", "out")
    held = os.open(b / "old/shot/take", os.O_PATH)
    with down(1, by="pause"):
        (a / "old/shot").rename(a / "new/shot")
        (a / "old").rename(a / "new/shot/take/old")
    # This rename keeps the kernel's lock on all moves, until the lease of a node that has listed the directory ends.
    (b / "tmp/file").touch(), os.listdir(c / "out")
    fault("pause", 2)
    try:
        mover = start((b / "tmp/file").rename, b / "out/file")
        time.sleep(0.2)
        equal(label("old", held), "old")
        finish(mover)
    finally:
        fault("resume", 2)


@root_scenario
def and_though_a_rename_into_that_directory_waits_for_the_lookup(a, b, c, *_):
    make_tree(a, "old", "new", "old/shot", "old/shot/take", "tmp", "out", "in")
    held = os.open(b / "old/shot/take", os.O_PATH)
    with down(1, by="pause"):
        (a / "old/shot").rename(a / "new/shot")
        (a / "old").rename(a / "new/shot/take/old")
    (b / "tmp/file").touch(), (b / "in/file").touch(), os.listdir(c / "out")
    fault("pause", 2)
    try:
        first = start((b / "tmp/file").rename, b / "out/file")
        time.sleep(0.2)
        # This one takes the kernel's lock on all moves next, and keeps it while it waits for the lookup's lock.
        second = start(lambda: os.rename(b / "in/file", "file", dst_dir_fd=held))
        equal(label("old", held), "old")
        finish(first), finish(second)
    finally:
        fault("resume", 2)


@root_scenario
def a_restarted_node_follows_the_moves_that_it_has_missed_and_later_ones(a, _, __, d, *___):
    make_tree(a, "wip", "done", "wip/early", "wip/late")
    early, late = (os.open(d / "wip" / name, os.O_PATH) for name in ("early", "late"))
    path = lambda held: Path(os.readlink(f"/proc/self/fd/{held}"))
    with down(3, by="kill"):
        (a / "wip/early").rename(a / "done/first")
    eventually(lambda: path(early) == d / "done/first")
    (a / "wip/late").rename(a / "done/second")
    equal(path(late), d / "done/second")


@scenario
def a_tree_that_is_shuffled_on_all_nodes_looks_the_same_on_each(*dirs):
    choose, parents = random.Random(1).choice, {str(number): None for number in range(8)}
    make_tree(dirs[0], *parents)
    held = [{name: os.open(dir / name, os.O_PATH) for name in parents} for dir in dirs]
    path = lambda name: f"{path(parents[name])}/{name}" if name else "."
    for _ in range(150):
        name, mover, looker = choose(list(parents)), choose(dirs), choose(range(len(dirs)))
        parent = choose([it for it in [None, *parents] if name not in path(it).split("/")])
        (mover / path(name)).rename(mover / path(parent) / name)
        parents[name] = parent
        with working_in(held[looker][seen := choose(list(parents))]):
            equal(os.getcwd(), str(dirs[looker] / path(seen)))


@root_scenario
def three_nodes_shuffle_the_directories_that_their_programs_work_in(*dirs):
    names, choose = list("01234"), random.SystemRandom().choice
    make_tree(dirs[0], *names)
    held = [{name: os.open(dir / name, os.O_PATH) for name in [*names, "."]} for dir in dirs[:3]]

    def move(held, home):
        os.chdir(held[home])
        for _ in range(25):
            name, parent = choose(names), choose([*names, "."])
            try:
                os.rename(f"../{name}", name, src_dir_fd=held[name], dst_dir_fd=held[parent])
            except OSError as error:
                # Into itself, or after another node has moved it.
                assert error.errno in (errno.EINVAL, errno.ENOENT), error
            equal(label("."), home)

    together(move, held, names)
    paths = {path.parent.name: path.parent.relative_to(dirs[3]) for path in dirs[3].rglob("label")}
    for dir, descriptors in zip(dirs, held):
        for name in names:
            with working_in(descriptors[name]):
                equal(os.stat("..").st_ino, (dirs[3] / paths[name].parent).stat().st_ino)
                eventually(lambda: os.readlink("/proc/self/cwd") == str(dir / paths[name]))


main()
