"""The longest run, apart so that it goes on beside the others."""

from scenario import *


@scenario
def a_directory_holds_a_million_entries(*dirs):
    def fill(dir, part):
        for number in range(part, 1_000_000, len(dirs)):
            os.mknod(dir / f"frame.{number:07}.exr")

    together(fill, dirs, range(len(dirs)))
    began = time.monotonic()
    names = os.listdir(dirs[1])
    print(f"listed in {time.monotonic() - began:.1f} s")
    assert sorted(names) == [f"frame.{number:07}.exr" for number in range(1_000_000)]
    assert (dirs[2] / "frame.0765432.exr").is_file()


main()
