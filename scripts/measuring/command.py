"""Runs `granary bench` or `granary sim`, and returns its summary."""
import json
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

CHECKOUT = Path(__file__).resolve().parents[2]
MISSED = 4


def summary_of(checkout: Path, arguments: list[object], output: Path, on_progress: Callable[[str], None] = lambda _: None) -> dict[str, Any]:
    """Keeps the summary in the output file. If the command fails, this program exits as it did."""
    words = [str(word) for word in (checkout.resolve() / "granary", *arguments, "--json")]
    print(*words, file=sys.stderr)
    output.parent.mkdir(parents=True, exist_ok=True)
    with output.open("w") as file, subprocess.Popen(words, stdout=file, stderr=subprocess.PIPE, text=True) as run:
        # An interrupted benchmark must have time to stop its nodes.
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: run.terminate())
        for line in run.stderr or ():
            print(line, end="", file=sys.stderr)
            on_progress(line)
    if run.returncode != 0:
        print(f"The run failed with exit code {run.returncode}. Its output is in {output}.", file=sys.stderr)
        sys.exit(run.returncode)
    summary: dict[str, Any] = json.loads(output.read_text())
    return summary
