"""Programs that run both briefly and at length."""

import tempfile

from scenario import *

HERE = Path(__file__).parent


def fsx(dir, operations, seed):
    with tempfile.TemporaryDirectory() as artifacts:
        sh(f"fsx -f {HERE}/fsx.toml -N {operations} -S {seed} -P {artifacts} {dir}/fsx-{seed}")


def dbench(dir, clients, seconds):
    report = sh(f"dbench --directory={dir} --timelimit={seconds} {clients}")
    # dbench says this whenever its semaphore happens to be number 0.
    report = report.replace("failed to create barrier semaphore", "")
    assert "Throughput" in report and "ERROR" not in report and "failed" not in report, report[-3000:]
    print(report.strip().splitlines()[-1])
