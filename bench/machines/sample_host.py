"""Prints the counters of this host and of its one peer every 10 s, as JSON Lines. Times are in milliseconds."""

import argparse
import contextlib
import itertools
import json
import os
import re
import shutil
import time
from collections import Counter
from http.client import HTTPException
from pathlib import Path

from peers import Json, PeerClient, read_peers

INTERVAL_SECONDS = 10
# A scrape walks the peer's page tables, so it runs only for every third sample.
SAMPLES_PER_SCRAPE = 3
TICK_MILLIS = 1000 // os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(
    r"^(?:peerquery_)?+((?!network_|mappings_|http_|process_|jvm_heap_max)\w+?)(?:_total)? (\S+)$", re.M
)


def read_machine_counters() -> Json:
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample: Json = {f"cpu.{state}": int(count) * TICK_MILLIS for state, count in zip(CPU_STATES, ticks)}
    for path in Path("/proc/pressure").glob("*"):
        with contextlib.suppress(OSError):
            for kind, micros in re.findall(r"(some|full) .* total=(\d+)", path.read_text()):
                sample[f"pressure.{path.name}.{kind}"] = int(micros) // 1000
    for path in Path("/sys/block").glob("[vsn]*/stat"):
        fields = [int(field) for field in path.read_text().split()]
        counters = {
            "reads": fields[0],
            "read_mb": fields[2] // 1953,
            "written_mb": fields[6] // 1953,
            "busy": fields[9],
        }
        sample |= {f"disk.{path.parent.name}.{name}": count for name, count in counters.items()}
    memory = dict(re.findall(r"(\w+): +(\d+)", Path("/proc/meminfo").read_text()))
    return sample | {"gauge.cached_mb": int(memory["Cached"]) // 1000}


def read_stat(directory: Path) -> tuple[str, list[str]]:
    """Returns the name without digits, and the fields from the third on, of a process or a thread."""
    name, _, rest = (directory / "stat").read_text().partition("(")[2].rpartition(")")
    return re.sub(r"[-#]?\d+", "", name).strip("- "), rest.split()


class TaskCounters:
    """Sums counters by name, over the processes and threads that come and go."""

    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()
        self.last_values: dict[tuple[str, str], int] = {}

    def add_value(self, task: Path, counter: str, name: str, value: int) -> None:
        key = (task.name, counter)
        self.totals[f"{counter}.{name}"] += max(0, value - self.last_values.get(key, 0))
        self.last_values[key] = value

    def read_counters(self, peer_pid: int | None) -> Json:
        sample: Json = {}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                name, fields = read_stat(process)
                if int(process.name) == peer_pid:
                    name = "peer"
                    self.add_value(process, "major_faults", name, int(fields[9]))
                    sample["gauge.rss_mb"] = int(fields[21]) * os.sysconf("SC_PAGE_SIZE") // 10**6
                name = re.split("[/:]", name)[0]
                self.add_value(process, "process", name, (int(fields[11]) + int(fields[12])) * TICK_MILLIS)
        for thread in Path(f"/proc/{peer_pid}/task").glob("*") if peer_pid else ():
            with contextlib.suppress(OSError):
                name, fields = read_stat(thread)
                name = "mirror-of" if name.startswith("mirror-of") else name
                self.add_value(thread, "thread", name, (int(fields[11]) + int(fields[12])) * TICK_MILLIS)
        return sample | {name: total for name, total in self.totals.items() if total >= 100}


def read_directory_sizes(peer_directory: Path) -> Json:
    sample: Json = {"gauge.free_mb": shutil.disk_usage(".").free // 10**6}
    for name in ("snapshots", "mirrors", "filters"):
        with contextlib.suppress(OSError):
            block_counts = [path.stat().st_blocks for path in (peer_directory / name).rglob("*") if path.is_file()]
            sample |= {f"gauge.{name}_mb": sum(block_counts) // 1953, f"gauge.{name}_files": len(block_counts)}
    return sample | {"gauge.owners": len(list((peer_directory / "mirrors").glob("*")))}


def scale_metric(name: str, value: str) -> tuple[str, int]:
    """Drops the last digits of large counters, which do not compress."""
    scaled_name = name.replace("bytes", "kb").replace("microseconds", "millis")
    return f"metric.{scaled_name}", int(float(value)) // (1 if scaled_name == name else 1000)


def find_pid(peer_directory: Path) -> int | None:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"PeerMain\0{peer_directory}\0" in (process / "cmdline").read_text(errors="replace"):
                return int(process.name)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("peer")
    arguments = parser.parse_args()
    peer = read_peers(arguments.state_directory)[arguments.peer]
    peer_directory = arguments.state_directory / "peers" / arguments.peer
    client = PeerClient(arguments.state_directory)
    tasks = TaskCounters()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        seconds = round(time.time())
        pid = find_pid(peer_directory)
        sample: Json = {"time": seconds, "gauge.pid": pid or 0} | read_machine_counters() | tasks.read_counters(pid)
        with contextlib.suppress(OSError, HTTPException):
            progress = json.loads(client.send_request(peer, "/v1/publish"))["progress"]
            sample["publish"] = (
                progress and f"{progress['phase']} {progress['completed_count']}/{progress['total_count']}"
            )
        if seconds // INTERVAL_SECONDS % SAMPLES_PER_SCRAPE == 0:
            sample |= read_directory_sizes(peer_directory)
            with contextlib.suppress(OSError, HTTPException):
                metrics = METRIC_PATTERN.findall(client.send_request(peer, "/metrics"))
                sample |= dict(itertools.starmap(scale_metric, metrics))
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
