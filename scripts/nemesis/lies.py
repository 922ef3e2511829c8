"""The lies that nodes and members can tell, with the slow and selective variants that docs/liars.md describes."""

VARIANTS = {
    "equivocate": "", "silent": "", "censor": "empty junk ahead", "slow-leader": "late ahead hide", "stall": "late ahead hide timeout",
    "uncertified": "no-signatures forged one-short repeated expired overdrawn",
    "withhold": "silent late-refusal late-pieces some-orderers", "corrupt": "bad-pieces bad-signatures", "sign-without-storing": "singly padded",
    "disperser-withhold": "bare-quorum one-short dawdle drop part late-pieces some-orderers",
    "disperser-bad-encoding": "parity-piece padding signature plain-piece malformed false-work",
    "disperser-flood": "thin full scatter bloat submit phantoms pieces", "disperser-hoard": "thin one-short postdated",
    "false-root": "", "stale-read": "no-results part dawdle", "bad-snapshot": "", "false-entries": "",
    "false-echo": "silent part forged ahead",
}
LIES = {
    "ordering": ["equivocate", "silent", "censor", "slow-leader", "stall", "uncertified"],
    "storage": ["withhold", "corrupt", "sign-without-storing", "disperser-withhold", "disperser-bad-encoding", "disperser-flood", "disperser-hoard"],
    "execution": ["false-root", "stale-read", "bad-snapshot", "false-entries", "false-echo"],
    "member": ["disperser-bad-encoding", "disperser-flood", "disperser-hoard"],
}
# How late or how hard. A flood at its usual rate would starve one machine.
PERCENTS = {"disperser-flood": [5], "disperser-withhold": [55, 90], "stale-read": [55, 90], "slow-leader": [80, 95], "stall": [80, 95]}


def draw_lie(layer, dice):
    """Half of the lies keep to one variant, and the others mix them all."""
    lie = dice.choice(LIES[layer])
    variant = f"/{dice.choice(VARIANTS[lie].split())}" if VARIANTS[lie] and dice.random() < 0.5 else ""
    return lie + variant + (f"@{dice.choice(PERCENTS[lie])}" if lie in PERCENTS else "")
