"""Drills need networks of their own, because they begin before a first start or go beyond the faults that a layer survives."""

PROMISES = {
    "first-start-is-safe": "P14 P59 P72", "operators-mend-nodes": "P15 P77", "failing-hsm-costs-time": "P49 P50", "wrong-clock-costs-time": "P31 P50 P53",
    "console-is-true": "P32 P65", "one-layer-moves-no-money": "P12", "nothing-breaks": "P20",
    "fork-undoes-nothing": "P84 P87", "members-change-safely": "P47 P100", "releases-can-be-mixed": "P101", "old-ledger-goes-on": "P88 P89 P91",
    "packs-are-whole": "P16 P73 P76",
}
