"""Compresses this host's samples and logs into one JSON file. Each counter becomes a column of differences."""

import argparse
import json
import lzma
from pathlib import Path

from peers import Json

MAX_LOG_LINE_COUNT = 400
MAX_LOG_LINE_LENGTH = 300


def encode_columns(samples: list[Json]) -> Json:
    columns: Json = {}
    for name in sorted({name for sample in samples for name in sample}):
        previous = 0
        columns[name] = []
        for sample in samples:
            value = sample.get(name)
            if isinstance(value, int):
                value, previous = value - previous, value
            columns[name].append(value)
    return columns


def decode_columns(columns: Json) -> list[Json]:
    samples: list[Json] = [{} for _ in columns.get("time", [])]
    for name, values in columns.items():
        total = 0
        for sample, value in zip(samples, values):
            if isinstance(value, int):
                total += value
                sample[name] = total
            elif value is not None:
                sample[name] = value
    return samples


def read_lines(path: Path) -> list[str]:
    """Omits a last line that is still being written."""
    return path.read_text(errors="replace").split("\n")[:-1] if path.exists() else []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--phases", action="store_true", help="include the lines of PhaseTimer")
    arguments = parser.parse_args()
    (peer_directory,) = (arguments.state_directory / "peers").iterdir()
    lines = read_lines(peer_directory / "peer.log")
    log = [line[:MAX_LOG_LINE_LENGTH] for line in lines if " PhaseTimer - " not in line]
    if len(log) > MAX_LOG_LINE_COUNT:
        log = log[: MAX_LOG_LINE_COUNT // 2] + log[-MAX_LOG_LINE_COUNT // 2 :]
    samples = [json.loads(line) for line in read_lines(arguments.work_directory / "samples.jsonl")]
    result = {
        "peer": peer_directory.name,
        "processor": next(line for line in read_lines(Path("/proc/cpuinfo")) if line.startswith("model name")),
        "columns": encode_columns(samples),
        "events": read_lines(arguments.work_directory / "events.txt"),
        "publishes": read_lines(arguments.work_directory / "publishes.jsonl"),
        "log": log,
        "phases": [line.split(" - ")[1] for line in lines if arguments.phases and " PhaseTimer - " in line],
    }
    arguments.output_file.write_bytes(lzma.compress(json.dumps(result, separators=(",", ":")).encode(), preset=4))


if __name__ == "__main__":
    main()
