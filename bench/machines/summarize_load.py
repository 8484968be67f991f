"""Prints the outcomes and latencies in the log of run-load, for each window of time."""

import argparse
import lzma
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

TIMEOUT_MILLIS = 2000


@dataclass(frozen=True, slots=True)
class Sample:
    query_id: str
    start_time: float
    elapsed_millis: float
    asker: str
    kind: str
    outcome: str
    unreached_count: int
    reason: str
    detail: str

    def is_success(self) -> bool:
        return self.outcome in ("complete", "partial")

    def get_latency(self) -> float:
        """A failure counts as at least the timeout."""
        return max(self.elapsed_millis, 0 if self.is_success() else TIMEOUT_MILLIS)


def parse_fields(text: str) -> dict[str, str]:
    return dict(re.findall(r"(\w+)=(\S*)", text))


def read_samples(path: Path) -> list[Sample]:
    samples = []
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt", errors="replace") as lines:
        for line in lines:
            if match := re.search(r"sample (id=.*?) reason=(.*?): (.*)", line):
                fields = parse_fields(match[1])
                samples.append(
                    Sample(
                        fields["id"],
                        int(fields["start_unix_ms"]) / 1000,
                        int(fields["elapsed_us"]) / 1000,
                        fields["asker"],
                        fields["kind"],
                        fields["outcome"],
                        int(fields["unreached_count"]),
                        match[2],
                        match[3],
                    )
                )
    return samples


def compute_quantiles(values: Iterable[float], shares: Sequence[float]) -> list[float]:
    ordered = sorted(values) or [float("nan")]
    return [ordered[min(len(ordered) - 1, int(share * len(ordered)))] for share in shares]


def format_samples(samples: Sequence[Sample]) -> str:
    median, p90, p99 = compute_quantiles(map(Sample.get_latency, samples), (0.5, 0.9, 0.99))
    outcomes = Counter(sample.outcome for sample in samples)
    failures = Counter(sample.reason for sample in samples if not sample.is_success())
    return (
        f"{len(samples)} queries, {outcomes['complete'] / len(samples):.2%} complete, {outcomes['partial']} excused,"
        f" {outcomes['refused']} refused, {outcomes['wrong']} wrong, p50 {median:.0f} p90 {p90:.0f} p99 {p99:.0f} ms,"
        f" {dict(failures.most_common(4))}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_file", type=Path)
    parser.add_argument("--window-seconds", type=int, default=60)
    arguments = parser.parse_args()
    samples = read_samples(arguments.log_file)
    start_time = min(sample.start_time for sample in samples)
    windows: dict[int, list[Sample]] = defaultdict(list)
    for sample in samples:
        windows[int(sample.start_time - start_time) // arguments.window_seconds].append(sample)
    print(f"The first query began at {start_time:.0f}")
    for index, window in sorted(windows.items()):
        window_start = datetime.fromtimestamp(start_time + index * arguments.window_seconds, UTC)
        print(f"{window_start:%H:%M:%S} {format_samples(window)}")


if __name__ == "__main__":
    main()
