"""Prints when half, 90% and all of the machines had finished each phase of a start, and which were last."""

import argparse
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from statistics import median

from hosts import Host, read_hosts
from peers import Json
from summarize_hosts import print_time_use
from summarize_load import compute_quantiles

# A thread counts as working while it takes this much CPU time between two samples.
MIN_WORK_MILLIS = 1000
MIRROR_THREADS = ("thread.mirror-of", "thread.mirror-stream", "thread.mirror-read")
LAST_HOST_COUNT = 5


def find_first_time(host: Host, accepts: Callable[[Json], bool]) -> float | None:
    return next((sample["time"] for sample in host.samples if accepts(sample)), None)


def is_built(sample: Json) -> bool:
    phase, _, counts = (sample.get("publish") or "").partition(" ")
    completed, _, total = counts.partition("/")
    return (phase == "indexing" and int(completed) >= 0.999 * int(total)) or sample.get("metric.ready") == 1


def find_last_work(host: Host, threads: Sequence[str], end_time: float) -> float | None:
    times = [
        later["time"]
        for earlier, later in itertools.pairwise(host.samples)
        if later["time"] <= end_time
        and sum(later.get(name, 0) - earlier.get(name, 0) for name in threads) >= MIN_WORK_MILLIS
    ]
    return max(times, default=None)


def find_phase_ends(host: Host, load_time: float, refresh_time: float) -> dict[str, float | None]:
    ends = {
        "process started": host.find_event_time("starting"),
        "registry reached": host.find_log_time(" is ready at "),
        "snapshot built": find_first_time(host, is_built),
        "ready": find_first_time(host, lambda sample: sample.get("metric.ready") == 1),
        "copies built": find_last_work(host, MIRROR_THREADS, load_time),
        "filters built": find_last_work(host, ["thread.requested-filte"], refresh_time),
    }
    if host.role == "coordinator":
        start_time = find_first_time(host, lambda sample: sample.get("metric.unprepared_askers", 0) > 0) or load_time
        ends["plans prepared"] = find_first_time(
            host, lambda sample: sample["time"] > start_time and sample.get("metric.unprepared_askers") == 0
        )
        filter_mb = 0.9 * host.find_value("gauge.filters_mb", refresh_time)
        ends["filters fetched, 90%"] = find_first_time(
            host, lambda sample: sample.get("gauge.filters_mb", 0) >= filter_mb
        )
    return ends


def describe_hosts(hosts: Sequence[Host], load_time: float) -> str:
    """The time that generating the database took shows a machine's speed."""
    generation_seconds = [
        (host.find_event_time("starting") or 0) - (host.find_event_time("generating") or 0) for host in hosts
    ]
    copy_counts = Counter(host.find_value("gauge.owners", load_time) for host in hosts)
    return f"generation {median(generation_seconds):.0f} s, copies held {dict(sorted(copy_counts.items()))}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("load_time", type=float, help="the Unix time of the first query")
    parser.add_argument("refresh_time", type=float, help="the Unix time of the first refresh")
    arguments = parser.parse_args()
    hosts = read_hosts(arguments.result_directory, arguments.state_directory)
    phases: dict[str, list[tuple[float, Host]]] = defaultdict(list)
    for host in hosts:
        for name, end_time in find_phase_ends(host, arguments.load_time, arguments.refresh_time).items():
            if end_time is not None:
                phases[name].append((end_time, host))
    origin = min(end_time for end_time, _ in phases["process started"])
    print(
        f"Seconds after the first process started, at {origin:.0f}. All: {describe_hosts(hosts, arguments.load_time)}"
    )
    start_time = origin
    for name, ends in phases.items():
        ends.sort(key=lambda end: end[0])
        half, most, last = compute_quantiles((end_time for end_time, _ in ends), (0.5, 0.9, 1))
        print(
            f"{name}, {len(ends)} machines: 50% {half - origin:.0f}, 90% {most - origin:.0f}, last {last - origin:.0f}"
        )
        tail = [host for end_time, host in ends if end_time >= most]
        last_names = [host.peer for host in tail[-LAST_HOST_COUNT:]]
        print(f"  last tenth: {describe_hosts(tail, arguments.load_time)}, {last_names}")
        if most > start_time:
            print_time_use([host.sum_increases(start_time, most) for host in hosts])
            start_time = most


if __name__ == "__main__":
    main()
