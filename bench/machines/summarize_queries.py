"""Prints the phases of the queries between two Unix times, from the logs of the client and of the coordinators."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from hosts import Host, read_hosts
from summarize_load import Sample, format_samples, parse_fields, read_samples

THREAD_PHASES = ("plan", "routing", "fetch", "merge", "serialization")
RANK_RANGES = {"median (45 to 55%)": (0.45, 0.55), "89 to 91%": (0.89, 0.91), "slowest 1%": (0.99, 1), "all": (0, 1)}


@dataclass(frozen=True)
class Stay:
    """One query at one coordinator. It has a second execution if its version was outdated."""

    coordinator: str
    query: dict[str, str]
    executions: list[dict[str, str]]

    def compute_phases(self) -> dict[str, float]:
        """Returns milliseconds. The phases without "cpu" add up to "total"."""
        phases = {"total": (int(self.query["end_us"]) - int(self.query["start_us"])) / 1000}
        starts = [int(execution["start_us"]) for execution in self.executions] or [int(self.query["end_us"])]
        phases["admission"] = (min(starts) - int(self.query["start_us"])) / 1000
        last = max(self.executions, key=lambda execution: int(execution["start_us"]), default={})
        for phase in THREAD_PHASES:
            phases[phase] = int(last.get(f"{phase}_us", 0)) / 1000
            phases[f"{phase} cpu"] = int(last.get(f"{phase}_cpu_us", 0)) / 1000
        phases["version"] = phases["total"] - sum(phases[phase] for phase in ("admission", *THREAD_PHASES))
        return phases | {"dispatches": int(last.get("dispatch_count", 0)), "executions": len(self.executions)}


def read_stays(hosts: Sequence[Host]) -> dict[str, list[Stay]]:
    stays = defaultdict(list)
    for host in hosts:
        executions = defaultdict(list)
        for line in host.results["phases"]:
            fields = parse_fields(line)
            if line.startswith("execution"):
                executions[fields["id"]].append(fields)
            else:
                stays[fields["id"]].append(Stay(host.peer, fields, executions[fields["id"]]))
    return stays


def print_phases(answers: Sequence[tuple[Sample, Stay]]) -> None:
    ordered = sorted(answers, key=lambda answer: answer[0].elapsed_millis)
    for label, (low, high) in RANK_RANGES.items():
        selected = ordered[int(low * len(ordered)) : int(high * len(ordered))]
        if selected:
            rows = [stay.compute_phases() | {"latency": sample.elapsed_millis} for sample, stay in selected]
            means = {name: fmean(row[name] for row in rows) for name in rows[0]}
            means["forwarding"] = means["latency"] - means.pop("total")
            print(f"{label}:", ", ".join(f"{name} {mean:.1f}" for name, mean in means.items()))
            print("  kinds:", dict(Counter(sample.kind for sample, _ in selected).most_common(4)))
            print("  coordinators:", dict(Counter(stay.coordinator for _, stay in selected).most_common(6)))
            last_peers = Counter(stay.executions[-1]["last_peer"] for _, stay in selected if stay.executions)
            print("  last members:", dict(last_peers.most_common(8)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("log_file", type=Path)
    parser.add_argument("times", type=float, nargs="+", help="pairs of a start and an end")
    arguments = parser.parse_args()
    stays = read_stays(read_hosts(arguments.result_directory, arguments.state_directory))
    all_samples = read_samples(arguments.log_file)
    for start_time, end_time in zip(arguments.times[::2], arguments.times[1::2], strict=True):
        samples = [sample for sample in all_samples if start_time <= sample.start_time < end_time]
        print(f"From {start_time:.0f} to {end_time:.0f}:", format_samples(samples))
        # A refusal has no identifier, so only answers have phases.
        answers = [
            (sample, stay)
            for sample in samples
            for stay in [stay for stay in stays.get(sample.query_id, []) if stay.query["answered"] == "true"][:1]
        ]
        print(f"{len(answers)} answers have phases, whose means follow in milliseconds")
        print_phases(answers)


if __name__ == "__main__":
    main()
