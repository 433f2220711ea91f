"""The figures that docs/benchmarks.md shows, their targets, and the records that scripts/compare keeps of them."""
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RECORDS = Path(__file__).resolve().parent.parent / "docs/results/compare.jsonl"


@dataclass(frozen=True)
class Row:
    label: str
    suite: str
    key: str
    unit: str
    wire: float | None = None
    target: float | None = None
    # A target that is this share of MooseFS's best run.
    of_peer: float | None = None


TABLES = {
    "saves": [
        Row("**The peak, as a store goes silent: save p99**", "silent", "p99_ms", "ms", 50, 130),
        Row("Its median save", "silent", "p50_ms", "ms", 50),
        Row("Its slowest save", "silent", "max_ms", "ms", 50),
        Row("The peak, as an artist's node is killed: save p99", "killed-writer", "p99_ms", "ms", 50, 90),
        Row("The large peak: save p99", "large", "p99_ms", "ms", 500, 625),
        Row("One 50 MB save, in calls of 4 KiB", "lone", "4_ms", "ms", 50, 80),
        Row("In calls of 8 KiB", "lone", "8_ms", "ms", 50),
        Row("In calls of 4 to 13 KB, with headers patched", "lone", "4-13_ms", "ms", 50),
        Row("In calls of 1 MiB", "lone", "1_ms", "ms", 50),
        Row("In calls of 4 KiB, while every core is busy", "lone-busy", "4_ms", "ms", 50, 200),
    ],
    "deaths": [
        Row("The most that the death adds to an artist's slowest save", "silent", "added_ms", "ms", None, 75),
        Row("A small save, if the dead node had nothing to do with it", "silent", "stranger_ms", "ms"),
        Row("If it had listed the directory", "silent", "lister_ms", "ms", None, 350),
        Row("If it had read the scene", "silent", "reader_ms", "ms", None, 350),
        Row("If it managed the directory", "silent", "manager_ms", "ms", None, 350),
        Row("The slowest of all those small saves", "silent", "met_max_ms", "ms", None, 1000),
        Row("If a killed artist's node managed the directory", "killed-writer", "manager_ms", "ms", None, 350),
    ],
    "packs": [
        Row("The peak, as a store goes silent: pack p99", "silent", "pack_s", "s", 1.6, 2.24),
        Row("All its nodes together", "silent", "all_mb_s", "MB/s"),
        Row("Its processor time for a GB", "silent", "gb_cpu_s", "s", None, 3.5),
        Row("The peak, as an artist's node is killed: pack p99", "killed-writer", "pack_s", "s", 1.6, 2.24),
        Row("All its nodes together", "killed-writer", "all_mb_s", "MB/s"),
        Row("One stream with no cap: reading", "stream", "cold_read_mb_s", "MB/s", None, 2500),
        Row("Its processor time for a GB", "stream", "cold_read_cpu_s_per_gb", "s"),
        Row("One stream with no cap: writing", "stream", "write_mb_s", "MB/s"),
        Row("Its processor time for a GB", "stream", "write_cpu_s_per_gb", "s"),
    ],
    "scenes": [
        Row("A scene of 1,500 tiny layers, p99", "scene", "layers_ms", "ms", of_peer=0.5),
        Row("A name that is not there, p99", "scene", "miss_ms", "ms", of_peer=0.5),
        Row("A texture's `open`, p99", "scene", "texture_open_ms", "ms", of_peer=0.5),
        Row("A cold tile, p99", "scene", "cold_tile_ms", "ms", of_peer=1),
    ],
    "small files": [
        Row("`cp -a` of 1,700 small files", "programs", "cp_s", "s", of_peer=0.8),
        Row("Reading them on another machine", "programs", "cold_s", "s", of_peer=0.5),
        Row("`rm -rf` of them", "programs", "rm_s", "s", of_peer=1),
        Row("`ls -l` of 5,000 frames, cold", "scene", "listing_ms", "ms"),
        Row("The same after one new frame", "scene", "relisting_ms", "ms"),
        Row("Showing an artist's directory at the peak, median", "silent", "browse_ms", "ms"),
    ],
}


class Records:
    def __init__(self) -> None:
        self._all = [json.loads(line) for line in RECORDS.read_text().splitlines()]

    def runs(self, system: str, suite: str) -> list[dict[str, Any]]:
        return [it for it in self._all if (it["system"], it["suite"]) == (system, suite)]

    def values(self, system: str, row: Row) -> list[float]:
        return [run[row.key] for run in self.runs(system, row.suite)]

    def target(self, row: Row) -> float | None:
        peer = self.values("moosefs", row)
        return row.of_peer * min(peer) if row.of_peer and peer else row.target

    def misses(self, row: Row) -> bool:
        """Whether any run of larkfs did. Only a rate is better when it is higher."""
        target, sign = self.target(row), -1 if row.unit == "MB/s" else 1
        return target is not None and any(sign * value > sign * target for value in self.values("larkfs", row))
