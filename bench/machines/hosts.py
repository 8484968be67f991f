"""Reads the files of pack_results.py."""

import itertools
import json
import lzma
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from pack_results import decode_columns
from peers import Json, get_role, read_peers


@dataclass(frozen=True)
class Host:
    peer: str
    role: str
    samples: list[Json]
    results: Json

    def sum_increases(self, start_time: float, end_time: float) -> Counter[str]:
        """Returns each counter's increase. One that has fallen has started again from zero."""
        totals: Counter[str] = Counter()
        last_values: dict[str, int] = {}
        for sample in itertools.takewhile(lambda sample: sample["time"] <= end_time, self.samples):
            for name, value in sample.items():
                if isinstance(value, int) and not name.startswith("gauge."):
                    previous = last_values.get(name, 0 if name.startswith(("thread.", "process.")) else value)
                    if sample["time"] > start_time:
                        totals[name] += value - previous if value >= previous else value
                    last_values[name] = value
        return totals

    def find_value(self, name: str, unix_time: float) -> int:
        """Returns the last value up to unix_time, or 0."""
        values = (sample[name] for sample in reversed(self.samples) if sample["time"] <= unix_time and name in sample)
        return next(values, 0)

    def find_event_time(self, name: str) -> float | None:
        return next((float(line.split()[0]) for line in self.results["events"] if line.endswith(" " + name)), None)

    def find_log_time(self, text: str) -> float | None:
        lines = (line for line in self.results["log"] if text in line)
        return next((datetime.fromisoformat(line.split()[0]).timestamp() for line in lines), None)


def read_hosts(result_directory: Path, state_directory: Path) -> list[Host]:
    """Reads each host.json.xz under result_directory. The roles are those of the start."""
    peers = read_peers(state_directory)
    hosts = []
    for path in sorted(result_directory.rglob("host.json.xz")):
        results = json.loads(lzma.decompress(path.read_bytes()))
        hosts.append(
            Host(results["peer"], get_role(peers[results["peer"]]), decode_columns(results.pop("columns")), results)
        )
    return hosts
