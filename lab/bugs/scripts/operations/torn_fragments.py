"""One machine is restored from a backup whose `fragments` is not whole. Status says `ok`, and two others get new images. Needs root.

    torn_fragments.py running|cut [control]

running  `tar` reads the data directory while its node runs, and users save meanwhile. In the control they save just afterwards.
cut      The backup is sound, but putting it back is cut short in the middle of `fragments`. In the control it is not.
operations.md: restored machines "catch up by themselves", and two of five may get new images once status says `ok`.
Exits 1 if saved files cannot be read then, 0 if all can, 2 if the case could not be set up.
"""
import sys
from common import *

EVERYONE, RESTORED, IS_CONTROL = range(5), 4, "control" in sys.argv


def case(cluster):
    data = lambda index: cluster.disk(index) / "data"
    is_whole = lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.is_ok()
    sums, archive = {}, cluster.home / "backup.tar"

    def save(name, size):
        contents = random.randbytes(size)
        Path(cluster.mounts[0], name).write_bytes(contents)
        sums[name] = hashlib.md5(contents).hexdigest()

    save_scenes = lambda: each(lambda number: save(f"scene{number}", 600 << 10), range(40))
    if sys.argv[1] == "running":
        # A store's first table has 1,024 cells, which a real one fills with its first gigabyte. The next comes after 128 MiB of data.
        cluster.stop(1)
        cluster.start(1)
        cluster.wait(is_whole)
        each(lambda number: Path(cluster.mounts[number % 5], f"small{number}").write_bytes(random.randbytes(5000)), range(2400), 1)
        each(os.unlink, [f"{cluster.mounts[0]}/small{number}" for number in range(2100, 2400)])
        time.sleep(8)
        say("the store has", (data(RESTORED) / "fragments").stat().st_size >> 20, "MiB")
        tar = subprocess.Popen(["tar", "-C", data(RESTORED), "--sort=name", "-c", "."], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        with open(archive, "wb") as tape:
            tape.write(tar.stdout.read(100 << 20))
            IS_CONTROL or save_scenes()
            shutil.copyfileobj(tar.stdout, tape)
        IS_CONTROL and save_scenes()
        cluster.stop(RESTORED)
    else:
        save_scenes()
        cluster.wait(is_whole)
        cluster.stop(RESTORED)
        run("tar", "-C", data(RESTORED), "--exclude=fragments", "-cf", archive, ".")
        run("tar", "-C", data(RESTORED), "-rf", archive, "./fragments")
        IS_CONTROL or os.truncate(archive, archive.stat().st_size - (data(RESTORED) / "fragments").stat().st_size // 2)

    shutil.rmtree(data(RESTORED))
    data(RESTORED).mkdir(0o700)
    say("tar:", run("tar", "-C", data(RESTORED), "-xf", archive))
    cluster.start(RESTORED)
    if not cluster.wait(is_whole):
        say(brief(cluster.status()))
        return 0
    time.sleep(3)
    say(brief(cluster.status()), "; fsck:", run("larkfs", "fsck", cluster.mounts[0]))

    cluster.stop(1, 2)
    for index in 1, 2:
        shutil.rmtree(data(index))
        cluster.start(index)
    cluster.wait(lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.status()["health"] in ("ok", "lost"))
    say("scenes:", files := read_back([cluster.mounts[3]], sums, 30), brief(cluster.status()))
    return set(files) != {"right"}


judge(case, len(EVERYONE), "--capacity", "512MiB")
