"""Prints arguments for bench/cause-outages, or for bench, which take down 5% of the peers each hour for 15 s."""

import argparse
import random
from pathlib import Path

from peers import read_peers

OUTAGE_SHARE_PER_HOUR = 0.05
DOWNTIME_SECONDS = 15
# A killed peer is declared down until its restart has had this long.
RESTART_SECONDS = 30


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("start_time", type=int, help="a Unix time, which is also the seed")
    parser.add_argument("duration_seconds", type=int)
    parser.add_argument("--for-bench", action="store_true")
    arguments = parser.parse_args()
    names = list(read_peers(arguments.state_directory))
    generator = random.Random(arguments.start_time)
    interval_seconds = round(3600 / (OUTAGE_SHARE_PER_HOUR * len(names)))
    for index, offset in enumerate(range(interval_seconds // 2, arguments.duration_seconds, interval_seconds)):
        name, start_time = generator.choice(names), arguments.start_time + offset
        is_pause = index % 3 == 1
        if arguments.for_bench:
            end_time = start_time + DOWNTIME_SECONDS + (1 if is_pause else RESTART_SECONDS)
            print(f"--outage={name},{start_time},{end_time}")
        else:
            print(f"{'pause' if is_pause else 'kill'}:{name},{start_time},{start_time + DOWNTIME_SECONDS}")


if __name__ == "__main__":
    main()
