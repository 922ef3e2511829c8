"""Counts what each check judged and what it found wrong, so that a check with nothing to judge shows as such."""

import copy
from collections import Counter

import numpy as np


class Findings:
    def __init__(self):
        self.judged, self.wrong, self.first, self.figures = Counter(), Counter(), {}, {}

    def demand(self, check, holds, about):
        self.judged[check] += 1
        if not holds:
            self.wrong[check] += 1
            self.first.setdefault(check, about)

    def demand_all(self, check, holds, what, names):
        self.judged[check] += len(holds)
        wrong = np.flatnonzero(~holds)
        if len(wrong):
            self.wrong[check] += len(wrong)
            self.first.setdefault(check, f"{what} {names[wrong[0]]}")

    def failed(self):
        return sorted(self.wrong)

    def show(self):
        for check, count in self.judged.items():
            verdict = "ok" if count else "nothing to judge"
            if check in self.wrong:
                verdict = f"{self.wrong[check]:,} WRONG, first: {self.first[check]}"
            print(f"{check:24}{count:>12,}  {verdict}")
        for name, value in self.figures.items():
            print(f"{name}: {value}")

    def all_can_fail(self, record, forgeries, examine):
        """Each forgery must be caught by the check that it is meant for, and each check must have a forgery."""
        missed = set(self.judged) - {check for check, _ in forgeries}
        for check, forge in forgeries:
            forged = copy.deepcopy(record)
            forge(forged)
            caught = check in examine(forged).failed()
            print(f"{check:24}{'caught' if caught else 'MISSED'}: {forge.__name__.replace('_', ' ')}")
            if not caught:
                missed.add(check)
        print(f"Not shown to fail: {sorted(missed)}" if missed else f"All {len(forgeries)} forgeries were caught.")
        return not missed
