"""Says where a run's time went, from the records of watch.py.

Usage: table.py START SECONDS DELAY_MS RECORD...
START is in seconds since the epoch. The records are in the machines' order, and
each third of them is a region.
"""

import json
import sys
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

SPANS_IN_A_CHAIN = 11
GZIP = 31


@dataclass(frozen=True)
class Hop:
    """From one turn's start to the next, less the delay between regions, in ms."""

    source: int
    target: int
    crosses: bool
    millis: float
    ran: float


Chain = list[Hop]


def read(path: str) -> list[dict[str, Any]]:
    """A record is still being written, so its last line is left out."""
    text = zlib.decompressobj(GZIP).decompress(Path(path).read_bytes())
    return [json.loads(line) for line in text.split(b"\n")[:-1]]


def chains(records: list[Any], start: float, end: float, delay: float) -> list[Chain]:
    traces = defaultdict(list)
    for machine, record in enumerate(records):
        for line in record:
            for trace, began, _, ran in line.get("spans", []):
                traces[trace].append((began / 1e3, ran / 1e3, machine))
    found: list[Chain] = []
    for spans in traces.values():
        spans.sort()
        if len(spans) == SPANS_IN_A_CHAIN and start <= spans[0][0] / 1e3 < end:
            hops = []
            for (began, ran, source), (then, _, target) in zip(spans, spans[1:]):
                crosses = source * 3 // len(records) != target * 3 // len(records)
                late = then - began - delay * crosses
                hops.append(Hop(source, target, crosses, late, ran))
            found.append(hops)
    return sorted(found, key=lambda hops: sum(hop.millis for hop in hops))


def usage(record: list[Any], start: float, end: float) -> dict[str, float]:
    """Percentages of the machine or of one core, and counts a second."""
    samples = [s for s in record if "cpu" in s and start - 1 <= s["at"] <= end + 1]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    millis = (last["at"] - first["at"]) * 1e3
    cpu = [b - a for a, b in zip(first["cpu"], last["cpu"])]
    user, system = (b - a for a, b in zip(first["node"], last["node"]))
    idle, stolen = cpu[3] + cpu[4], cpu[7]
    parts = {"node computing": user, "node in system calls": system}
    parts["network and other"] = sum(cpu) - idle - stolen - user - system
    parts |= {"stolen": stolen, "idle": idle}
    shares = {f"machine: {name} %": 100 * n / sum(cpu) for name, n in parts.items()}
    busy = (n - first["disk"].get(disk, 0) for disk, n in last["disk"].items())
    shares["disk busy %"] = 100 * max(busy) / millis
    spent = {
        name: [b - a for a, b in zip(first["threads"].get(name, (0, 0)), times)]
        for name, times in last["threads"].items()
    }
    ran, waited = max(t for name, t in spent.items() if name.startswith("vatline-loop"))
    shares["busiest loop: runs %"] = 100 * ran / millis
    shares["busiest loop: waits for a core %"] = 100 * waited / millis
    for name, (ran, _) in spent.items():
        key = f"threads: {name.split('/')[0]} %"
        shares[key] = shares.get(key, 0) + 100 * ran / millis
    return shares | rates(record, start, end)


def rates(record: list[Any], start: float, end: float) -> dict[str, float]:
    scrapes = [s for s in record if s.get("metrics") and start - 6 < s["at"] < end + 3]
    if len(scrapes) < 2:
        return {}
    first, last = scrapes[0], scrapes[-1]
    grown: dict[str, float] = defaultdict(float)
    for name, value in last["metrics"].items():
        outcome = name.partition('outcome="')[2].rstrip('"}')
        key = f"early packets: {outcome}" if outcome else name.partition("{")[0]
        if not name.startswith("replica_role"):
            grown[key] += value - first["metrics"].get(name, value)
    commit_millis = 1e3 * grown.pop("commit_duration_seconds_sum")
    found = {f"{name} /s": n / (last["at"] - first["at"]) for name, n in grown.items()}
    found["ms to commit"] = commit_millis / (
        grown["commit_duration_seconds_count"] or 1
    )
    found["kernels led"] = sum(
        name.startswith("replica_role") and "map" not in name
        for name in last["metrics"]
    )
    return found


def row(name: str, values: list[float], shares: tuple[float, ...]) -> None:
    ranked = sorted(values)
    cells = (ranked[min(len(ranked) - 1, int(len(ranked) * s))] for s in shares)
    print(f"| {name} | " + " | ".join(f"{cell:.1f}" for cell in cells) + " |")


def show_chains(timed: list[Chain]) -> None:
    print(f"| {len(timed)} chains, ms over the delays | Typical | 90% | 99% |")
    hops = [hop for chain in timed for hop in chain]
    parts = {
        "Ten hops": [sum(hop.millis for hop in chain) for chain in timed],
        "Of that, in the program": [sum(hop.ran for hop in chain) for chain in timed],
        "A hop between regions": [hop.millis for hop in hops if hop.crosses],
        "A hop within one": [hop.millis for hop in hops if not hop.crosses],
    }
    for name, values in parts.items():
        if values:
            row(name, values, (0.5, 0.9, 0.99))


def show_machines(timed: list[Chain], used: list[dict[str, float]]) -> None:
    print("\n| Machines | A tenth | Half | 90% | Last |")
    for side in ("source", "target"):
        times = defaultdict(list)
        for hop in (hop for chain in timed for hop in chain):
            times[getattr(hop, side)].append(hop.millis)
        means = [fmean(some) for some in times.values() if len(some) >= 5]
        if means:
            row(f"A hop's mean ms, by its {side}", means, (0.1, 0.5, 0.9, 1))
    for name in sorted({name for machine in used for name in machine}):
        values = [machine.get(name, 0) for machine in used if machine]
        if max(values) >= (2 if name.startswith("threads") else 0.01):
            row(name, values, (0.1, 0.5, 0.9, 1))


def show_last(timed: list[Chain], used: list[dict[str, float]]) -> None:
    print("\nThe ends of the hops that cost the slowest 1% most, in ms for a chain:")
    count = len(timed) // 100 + 1
    cost: Counter[int] = Counter()
    for hop in (hop for chain in timed[-count:] for hop in chain):
        cost.update({hop.source: round(hop.millis), hop.target: round(hop.millis)})
    for machine, millis in cost.most_common(6):
        facts = (
            f"{name} {value:.0f}"
            for name, value in used[machine].items()
            if name.startswith(("busiest", "machine: stolen", "turns", "kernels", "ms"))
        )
        print(f"{machine}: {millis // count} ms; " + ", ".join(facts))


if __name__ == "__main__":
    begin, seconds, delay_millis = map(float, sys.argv[1:4])
    machines = [read(path) for path in sys.argv[4:]]
    all_chains = chains(machines, begin, begin + seconds, delay_millis)
    usages = [usage(record, begin, begin + seconds) for record in machines]
    show_chains(all_chains)
    show_machines(all_chains, usages)
    show_last(all_chains, usages)
