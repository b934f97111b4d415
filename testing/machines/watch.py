"""Records what one Linux machine and its node do, as lines of JSON.

Usage: watch.py PID OUTPUT TOKEN_FILE METRICS_URL SPANS_PORT
It ends when the node does.
"""

import gzip
import json
import re
import struct
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any, TextIO

SAMPLE_SECONDS = 2
SAMPLES_PER_SCRAPE = 5
METRICS = re.compile(
    r"vatline_(commit_duration_seconds_(sum|count)|turns_total|run_ahead"
    r"|collector_pause|peer_packets|peer_sent|replica_term|replica_syncs"
    r"|replica_role.*leader.* 1)"
)
FIXED_SIZES = {1: 8, 5: 4}


def fields(message: bytes) -> dict[int, list[Any]]:
    """Splits a Protocol Buffers message by its field numbers."""
    found: dict[int, list[Any]] = defaultdict(list)
    at = 0

    def number() -> int:
        nonlocal at
        value = shift = 0
        while True:
            byte = message[at]
            at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    while at < len(message):
        field, kind = divmod(number(), 8)
        if kind == 0:
            found[field].append(number())
        else:
            size = FIXED_SIZES.get(kind) or number()
            end = at + size
            found[field].append(message[at:end])
            at = end
    return found


def spans(request: bytes) -> list[list[Any]]:
    """The trace, start, time to commit and time in the program of each span."""
    found = []
    for resource in fields(request)[1]:
        for scope in fields(resource)[2]:
            for span in map(fields, fields(scope)[2]):
                start, end = (struct.unpack("<Q", span[n][0])[0] for n in (7, 8))
                pairs = {p[1][0]: fields(p[2][0]) for p in map(fields, span[9])}
                ran = pairs[b"vatline.ran_us"][3][0]
                trace = span[1][0][8:].hex()
                found.append([trace, start // 1000, (end - start) // 1000, ran])
    return found


def threads(pid: int) -> dict[str, list[int]]:
    """Milliseconds on a core, and waiting for one, for each name of a thread."""
    times: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"#\d+", "", (task / "comm").read_text().strip())
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
        except (FileNotFoundError, ProcessLookupError):
            continue
        if name.startswith("vatline-loop"):
            name += "/" + task.name
        times[name][0] += ran // 10**6
        times[name][1] += waited // 10**6
    return {name: pair for name, pair in times.items() if pair[0] > 50}


def sample(pid: int) -> dict[str, Any]:
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    process = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return {
        "cpu": list(map(int, Path("/proc/stat").read_text().split()[1:9])),
        "node": [int(process[11]), int(process[12])],
        "disk": {disk[2]: int(disk[12]) for disk in disks if int(disk[12])},
        "threads": threads(pid),
    }


def scrape(url: str, token: str) -> dict[str, float]:
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + token})
    try:
        with urllib.request.urlopen(request, timeout=2) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if METRICS.match(line))
    return {name.removeprefix("vatline_"): float(value) for name, value in pairs}


def watch(pid: int, output: TextIO, token: str, url: str, port: int) -> None:
    lock = threading.Lock()

    def write(line: dict[str, Any]) -> None:
        with lock:
            print(json.dumps({"at": round(time.time(), 3)} | line), file=output)

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            write({"spans": spans(body)})
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, format: str, *args: Any) -> None:
            pass

    server = HTTPServer(("127.0.0.1", port), Collector)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    while True:
        for _ in range(SAMPLES_PER_SCRAPE):
            write(sample(pid))
            time.sleep(SAMPLE_SECONDS)
        write({"metrics": scrape(url, token)})
        with lock:
            output.flush()


if __name__ == "__main__":
    node, path, token_file, metrics_url, spans_port = sys.argv[1:]
    secret = Path(token_file).read_text().strip()
    with gzip.open(path, "wt") as file, suppress(FileNotFoundError):
        watch(int(node), file, secret, metrics_url, int(spans_port))
