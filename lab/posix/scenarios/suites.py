"""Test suites that others wrote. docs/semantics.md says what pjdfstest skips, and why."""

from tools import *


@root_scenario
def pjdfstest_passes(a, *_):
    with tempfile.TemporaryDirectory() as other:
        print(sh(f"RUST_BACKTRACE=0 pjdfstest -c {HERE}/pjdfstest.toml -p {a} -s {other} | grep -v ' ok$'", cwd=a))


@scenario
def fsx_finds_nothing(a, *_):
    fsx(a, 5000, seed=1)


@scenario
def fio_verifies_on_one_node_what_it_wrote_on_another(a, b, *_):
    common = "--verify=crc32c --verify_state_save=0 --size=24m --randseed=1 --fallocate=none"
    for job in (
        "--name=stream --rw=write --bs=1m",
        "--name=scatter --rw=randwrite --bsrange=1k-256k --fsync=32",
        "--name=async --rw=randwrite --bs=64k --ioengine=libaio --iodepth=16 --direct=1",
        "--name=mapped --rw=randwrite --bs=16k --ioengine=mmap",
    ):
        sh(f"fio {job} {common} --directory={a} --do_verify=0 --end_fsync=1")
        sh(f"fio {job} {common} --directory={b} --verify_only")


@scenario
def dbench_meets_no_error(a, *_):
    dbench(a, clients=4, seconds=5)


main()
