"""Prints how the machines of each role spent the time between two Unix times, and their counters."""

import argparse
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from hosts import Host, read_hosts
from summarize_load import compute_quantiles

MIN_PRINTED_SHARE = 0.003
GAUGES = ("rss_mb", "cached_mb", "free_mb", "snapshots_mb", "mirrors_mb", "owners", "filters_mb", "filters_files")


def sum_core_millis(counters: Counter[str]) -> int:
    return max(1, sum(value for name, value in counters.items() if name.startswith("cpu.")))


def format_shares(counters: Counter[str], prefix: str, total: int) -> str:
    shares = {
        name.removeprefix(prefix): value / total for name, value in counters.most_common() if name.startswith(prefix)
    }
    return ", ".join(f"{name} {share:.1%}" for name, share in shares.items() if share >= MIN_PRINTED_SHARE)


def print_time_use(increases: Sequence[Counter[str]]) -> None:
    totals: Counter[str] = sum(increases, Counter())
    core_millis = sum_core_millis(totals)
    for prefix in ("cpu.", "process.", "thread."):
        print(f"  {prefix:9}", format_shares(totals, prefix, core_millis))
    print("  pressure.", format_shares(totals, "pressure.", max(1, totals["time"]) * 1000))
    busy_shares = (1 - (one["cpu.idle"] + one["cpu.iowait"]) / sum_core_millis(one) for one in increases)
    print("  busy, p50 p90 max:", " ".join(f"{share:.0%}" for share in compute_quantiles(busy_shares, (0.5, 0.9, 1))))
    sums = (f"{name} {value}" for name, value in sorted(totals.items()) if name.startswith(("metric", "disk", "major")))
    print(f"  core seconds {core_millis // 1000}, sums:", ", ".join(sums).replace("metric.", ""))


def print_role(hosts: Sequence[Host], start_time: float, end_time: float) -> None:
    print(f"{hosts[0].role}, {len(hosts)} machines")
    print_time_use([host.sum_increases(start_time, end_time) for host in hosts])
    for name in [f"gauge.{gauge}" for gauge in GAUGES] + ["metric.unprepared_askers"]:
        quantiles = compute_quantiles((host.find_value(name, end_time) for host in hosts), (0, 0.5, 0.9, 1))
        if quantiles[-1]:
            print(f"  {name}, min p50 p90 max:", *quantiles)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("times", type=float, nargs="+", help="pairs of a start and an end")
    arguments = parser.parse_args()
    hosts = read_hosts(arguments.result_directory, arguments.state_directory)
    for start_time, end_time in zip(arguments.times[::2], arguments.times[1::2], strict=True):
        print(f"From {start_time:.0f} to {end_time:.0f}")
        for role in sorted({host.role for host in hosts}):
            print_role([host for host in hosts if host.role == role], start_time, end_time)


if __name__ == "__main__":
    main()
