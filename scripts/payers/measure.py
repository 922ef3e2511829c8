#!/usr/bin/env python3
"""Times the ways into a 4/4/4 network of its own, and checks every answer against the members' feeds and the balances.

    scripts/measure-payers singles bulks reads operations typescript statement commands    # any of these, or `ways` for them all
    scripts/measure-payers bulks --accounts 2000000 --load 256x100        # 256 callers, with 100 transfers in a request
    scripts/measure-payers targets    # the figures of docs/performance.md, in under four minutes on 32 cores
    scripts/measure-payers start    # from a gateway's start to its first payment, with its cache of keys and without

--granary names another checkout's command. Exits with 0 only if every payment settled once. A load's line has its rate, its waits,
the gateway's processor time for each payment or read, and how busy its busiest thread and the busiest callers were.
"""

import argparse
import csv
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

from load import Load, check_feeds, draw, feed_lengths, run_load, run_reads, run_reads_in_burst
from network import STANDARD_CAPACITY, Network
from operations import measure_operations

GATEWAYS_MEMBER = 44
LEAST_BYTES_OF_A_USE = 100
ROOT = Path(__file__).resolve().parents[2]
WAYS = ["singles", "bulks", "reads", "operations", "typescript", "statement", "commands"]
LOADS = {"singles": ["1x1", "256x1", "2048x1"], "bulks": ["8x100", "64x100", "256x100", "1024x100"]}
TARGET_LOADS = {"singles": ["2048x1", "4096x1"], "bulks": ["256x100", "512x100"]}


def measure_gateway(network: Network, shapes: list[str], options: argparse.Namespace) -> None:
    loads = [Load(int(callers), int(size), options.seconds) for callers, size in (shape.split("x") for shape in shapes)]
    run_load(network, Load(loads[-1].callers, loads[-1].size, options.warmup, "warm-up "))
    for load in loads:
        run_load(network, load)


def measure_typescript(network: Network, seconds: float) -> None:
    """One process of Node runs the package as that checkout builds it."""
    package = network.scratch / "typescript"
    shutil.copytree(network.granary.parent / "clients/typescript", package, ignore=shutil.ignore_patterns("node_modules", "dist"))
    subprocess.run(["npm", "ci", "--silent"], cwd=package, check=True)
    shutil.copy(ROOT / "clients/typescript/scripts/measure.mjs", package / "scripts")
    line = ["node", "scripts/measure.mjs", str(network.folder), str(seconds)]
    for text in subprocess.run(line, cwd=package, check=True, stdout=subprocess.PIPE).stdout.splitlines():
        run = json.loads(text)
        for payer, payee, identifier, height in run["paid"]:
            network.promised.add_answer(payer, payee, identifier, height)
        count = len(run["paid"])
        print(f"TypeScript, {run['name']}: {count / run['seconds']:,.0f}/s, {run['cpuMicros'] / count:.0f} µs", flush=True)


def measure_statement(network: Network, entries: int) -> None:
    """The last account takes part in nothing else."""
    account = network.accounts - 1
    transfers = [(index % 100, account) for index in range(entries)]
    with network.connect() as link:
        for first in range(0, entries, 5000):
            network.pay(link, transfers[first : first + 5000])
    for form in ("csv", "json", "xml"):
        file = network.scratch / f"statement.{form}"
        seconds, _ = network.timed("statement", account, "--out", file)
        with file.open(newline="") as text:
            if form == "xml":
                amounts = [amount.text for amount in ElementTree.parse(text).iterfind(".//{*}Ntry/{*}Amt")]
            else:
                rows = json.load(text)["entries"] if form == "json" else list(csv.DictReader(text))[1:-1]
                amounts = [row["amount"] for row in rows]
                network.command("verify", file, "--genesis", network.folder / "genesis.json")
        if amounts != ["1"] * entries:
            sys.exit(f"The statement as {form} is wrong.")
        print(f"statement of {entries:,} as {form}: {seconds:.2f} s", flush=True)


def measure_commands(network: Network, most_rows: int) -> None:
    for rows in (1, most_rows // 50, most_rows):
        transfers = draw(random.Random(rows), network.accounts, rows)
        file = network.scratch / f"{rows}.csv"
        file.write_text("from,to,amount,asset,reference\n" + "".join(f"{payer},{payee},1,UNIT@0,\n" for payer, payee in transfers))
        stages = network.staged("pay", file, "--run", file.stem)
        for payer, payee in transfers:
            network.promised.add(payer, payee)
        print(f"pay of {rows:,}: {stages[-1]:.2f} s (checked {stages[0]:.1f}, first lot {stages[1]:.1f}, last {stages[-2]:.1f})", flush=True)
    waited, _ = network.timed("transfer", "--from", 1, "--to", 2, "--amount", 1)
    network.promised.add(1, 2)
    print(f"transfer: {waited:.2f} s")
    waited, answer = network.timed("balance", 1)
    if int(answer["balance"]) != network.expected(1):
        sys.exit(f"The balance is wrong: {answer}")
    print(f"balance: {waited:.2f} s")


def measure_ways(network: Network, ways: list[str], options: argparse.Namespace) -> None:
    network.up(options.signing, options.capacity)
    network.note_balances()
    cursors = feed_lengths(network)
    for way, shapes in options.loads.items():
        if way in ways:
            measure_gateway(network, options.load or shapes, options)
    if "reads" in ways:
        run_reads(network, 256, options.warmup / 2, "warm-up ")
        for callers in (16, 256):
            run_reads(network, callers, options.seconds)
        run_reads_in_burst(network, Load(256, 100, options.seconds, "that burst "))
    if "typescript" in ways:
        measure_typescript(network, options.seconds)
    if "statement" in ways:
        measure_statement(network, options.rows)
    check_feeds(network, cursors)
    if "operations" in ways:
        measure_operations(network, options.seconds)
    if "commands" in ways:
        measure_commands(network, options.rows)
    network.check_balances()


def restart(network: Network, keep_cache: bool) -> None:
    """The time includes that of the command which starts the gateway."""
    network.command("gateway", "stop")
    if not keep_cache:
        shutil.rmtree(network.folder / "gateway" / "keys")
    transfers = [(0, 1)]
    began = time.monotonic()
    with ThreadPoolExecutor(1) as pool, network.connect() as link:
        started = pool.submit(network.command, "gateway", "start")
        network.pay(link, transfers)
        seconds = time.monotonic() - began
    status = Path(f"/proc/{started.result()['gateway_pid']}/status").read_text()
    peak = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
    print(f"{'with' if keep_cache else 'without'} a cache: paid after {seconds:.2f} s, in {peak} MiB", flush=True)


def measure_start(network: Network, keys: int, steps: int) -> None:
    """The benchmark fills the gateway's log, one key a transfer."""
    network.up("shared")
    for step in range(1, steps + 1):
        dump = ("--keyed", "--bytes", 600, "--rate", 1, "--duration", 1, "--warmup", 0, "--dump", f"0:{GATEWAYS_MEMBER}:{keys // steps}")
        network.command("bench", *dump, "--out", network.scratch / f"record-{step}")
        network.note_balances()
        print(f"{step * (keys // steps):,} keys")
        for keep_cache in (False, False, False, True):
            restart(network, keep_cache)
        network.check_balances()
        tables = sum(file.stat().st_size for file in (network.folder / "gateway" / "keys").rglob("*.sst"))
        print(f"The cache has {tables >> 20} MiB of tables.")
        if tables < step * (keys // steps) * LEAST_BYTES_OF_A_USE:
            sys.exit("That is too little to hold the keys, so the times show nothing about reading them.")


def main() -> None:
    parser = argparse.ArgumentParser(prog="measure-payers", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", nargs="+", choices=[*WAYS, "ways", "targets", "start"])
    parser.add_argument("--granary", type=Path, default=ROOT / "granary")
    parser.add_argument("--accounts", type=int, default=10_000)
    parser.add_argument("--signing", default="each", choices=["each", "shared"], help="as for 'granary up'")
    parser.add_argument("--capacity", type=int, default=STANDARD_CAPACITY, help="as for 'granary up'")
    parser.add_argument("--load", action="append", metavar="CALLERSxSIZE", help="in place of the usual loads on the gateway")
    parser.add_argument("--warmup", type=float, default=20, help="seconds before the singles, the bulks and the reads")
    parser.add_argument("--seconds", type=float, default=8, help="of each load on the gateway")
    parser.add_argument("--rows", type=int, default=100_000, help="of the large file, and of the statement")
    parser.add_argument("--keys", type=int, default=4_000_000, help="in the log at the end")
    parser.add_argument("--steps", type=int, default=2, help="at so many lengths of the log")
    parser.set_defaults(loads=LOADS)
    if "targets" in parser.parse_args().what:
        parser.set_defaults(loads=TARGET_LOADS, capacity=300_000, rows=240_000, warmup=12, seconds=5)
    options = parser.parse_args()
    if "targets" in options.what:
        options.what = [way for way in WAYS if way != "statement"]
    if "start" in options.what and len(options.what) > 1:
        parser.error("start needs a network of its own")
    with tempfile.TemporaryDirectory() as scratch:
        network = Network(options.granary.resolve(), Path(scratch), options.accounts)
        try:
            if "start" in options.what:
                measure_start(network, options.keys, options.steps)
            else:
                measure_ways(network, WAYS if "ways" in options.what else options.what, options)
        finally:
            network.command("down")


if __name__ == "__main__":
    main()
