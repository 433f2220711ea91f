"""What the benchmark scripts share: where the programs are, how they are run, and how figures are printed."""
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

PROGRAMS = Path(os.environ.get("PROGRAMS") or Path(__file__).resolve().parent.parent / "target/release")
LAB = PROGRAMS / "larkfs-lab"
# Exported, so that the lab or a rig starts the same build as the one that is asked for its status.
LARKFS = os.environ.setdefault("LARKFS", str(PROGRAMS / "larkfs"))


def run(*words, env=None, check=True):
    """Returns what the command printed. With `check` off, one that fails but has printed its findings will do."""
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, env=os.environ | (env or {}))
    if done.returncode and (check or not done.stdout):
        raise SystemExit(done.stderr + done.stdout)
    return done.stdout


def ask(*words):
    """For a command that prints JSON, and says there what went wrong: a status, or a benchmark's figures."""
    return json.loads(run(*words, check=False))


def run_peak(words, cpu_seconds, events={}):
    """Returns the figures, and the cores that `cpu_seconds` found busy from the start to the last report of progress.
    Each of `events` is set when the benchmark says a line that begins with its key."""
    with tempfile.TemporaryFile() as output:
        bench = subprocess.Popen([LAB, *map(str, words)], stdout=output, stderr=subprocess.PIPE, text=True)
        said, samples = [], []
        for line in bench.stderr:
            said.append(line)
            for start in filter(line.startswith, events):
                events[start].set()
            if re.match(r"running for| +\d+ of \d+ s", line):
                samples.append((time.monotonic(), cpu_seconds()))
        bench.wait()
        if not output.seek(0, os.SEEK_END):
            raise SystemExit("".join(said))
        output.seek(0)
        (began, before), (ended, after) = samples[0], samples[-1]
        return json.load(output), (after - before) / max(ended - began, 1e-9)


def encounters(figures: dict) -> dict[str, list[float]]:
    """The median and the slowest of a peak's saves that met its victim, by the victim's role."""
    return {role: [round(it["p50_s"], 3), round(it["max_s"], 3)] for role, it in figures["fault"]["encounters"].items()}


def added_by_death(figures: dict) -> list[float]:
    """What a peak's fault added to each artist's slowest save, with the most last."""
    return sorted(round(it, 3) for it in figures["fault"]["added_to_slowest_save_s"].values())


def report(figures):
    rounded = {name: round(value, 3) if isinstance(value, float) else value for name, value in figures.items()}
    print(json.dumps(rounded), flush=True)
