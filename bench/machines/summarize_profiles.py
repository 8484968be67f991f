"""Adds up outputs of profile-peer, and prints the shares of the threads and of the most frequent methods."""

import argparse
from collections import Counter
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--count", type=int, default=40, help="how many methods to print")
    arguments = parser.parse_args()
    threads: Counter[str] = Counter()
    inclusive: Counter[str] = Counter()
    exclusive: Counter[str] = Counter()
    for path in arguments.files:
        for line in path.read_text().splitlines():
            stack, _, count = line.rpartition(" ")
            thread, *frames = stack.split(";")
            threads[thread] += int(count)
            inclusive.update(dict.fromkeys(frames, int(count)))
            exclusive.update(dict.fromkeys(frames[-1:], int(count)))
    print(threads.total(), "samples")
    for title, counts in (("Threads", threads), ("With callees", inclusive), ("Without callees", exclusive)):
        shares = (f"{name} {count / threads.total():.1%}" for name, count in counts.most_common(arguments.count))
        print(f"{title}:", ", ".join(shares))


if __name__ == "__main__":
    main()
