"""Closed history: its files are deleted and spoiled under running nodes, and audits start from its checkpoints."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import disks
import packs
from record import LAYERS

# Holders may be so many closed volumes behind with their packing.
UNPACKED_VOLUMES = 2


class ClosedHistory:
    def __init__(self, nemesis: Any, callers: Any, demand: Callable[[str, Callable[[], bool]], bool]) -> None:
        self.nemesis, self.callers, self.network, self.recorder, self.demand = nemesis, callers, nemesis.network, nemesis.recorder, demand
        # The batches of each block, from height 1 on.
        self.blocks: list[list[dict[str, Any]]] = []

    def honest(self, layer: str) -> str:
        return str(self.nemesis.dice.choice([node for node in self.nemesis.committees.of[layer] if node not in self.nemesis.liars[layer]]))

    def harm(self) -> None:
        """One node of each layer loses a file of each kind, and a bit of another. A flipped bit may lie unseen for a month, so none is awaited."""
        dice, deleted = self.nemesis.dice, []
        for node in map(self.honest, LAYERS):
            for files in disks.closed_files(self.nemesis.data(node)).values():
                # The node may not have listed its newest file yet.
                if len(files) > 2:
                    gone, flipped = dice.sample(files[:-1], 2)
                    gone.unlink()
                    disks.flip_bit(flipped, dice)
                    self.nemesis.note_spoiled(node, flipped)
                    deleted.append(gone)
        if deleted:
            self.demand("deleted files come back", lambda: all(file.exists() for file in deleted))
        for file in deleted:
            self.recorder.note("step", check="closed-files-heal", story="history", what=f"{file} is back", got=file.exists(), lawful=[True], evidence="")

    def note_blocks(self, height: int) -> None:
        """Records how many batches each block has that a holder may not have packed. Those of volume 0 follow from the audit's total."""
        above = max(1, height // self.network.volume_blocks - UNPACKED_VOLUMES) * self.network.volume_blocks
        if height > self.network.volume_blocks:
            self.blocks = [self.callers.insist(f"/v1/blocks/{it}")["batches"] for it in range(1, height + 1)]
        self.recorder.note("open-blocks", above=above, batches=list(map(len, self.blocks[above:])))

    def read_packs(self) -> None:
        """Records the batches of which a stopped holder's volumes have no true piece. One in which a bit was flipped is left out."""
        size, holders = self.network.volume_blocks, self.nemesis.committees.of["storage"]
        for seat, node in enumerate(holders):
            files, spoiled, lacking, count = disks.closed_files(self.nemesis.data(node)), self.nemesis.still_spoiled(node), set(), 0
            proofs = {file.name: file for file in files.get("proofs", []) if file not in spoiled}
            for pack in files.get("packs", []):
                named = [batch for block in self.blocks[int(pack.name) * size:][:size] for batch in block]
                if named and pack not in spoiled and pack.name in proofs:
                    held = set(packs.batches_held(pack, proofs[pack.name], seat, len(holders), named[0]["pieces_needed"]))
                    lacking |= {(batch["id"], batch["disperser"]) for batch in named if batch["id"] not in held}
                    count += len(named)
            if count:
                self.recorder.note("packs", node=node, batches=count, lacking=sorted(lacking))

    def audit_in_parts(self, own: Path) -> None:
        """The checkpoint is that of a whole audit, which writes none if an executor has signed a false root."""
        kept = disks.closed_files(self.nemesis.data(executor := self.honest("execution"))).get("checkpoints", [])
        sound = [file for file in kept if file not in self.nemesis.still_spoiled(executor)]
        audits: list[tuple[list[object], list[object]]] = [(["--from", own], ["own-audits", True])] * own.exists()
        if sound:
            altered = Path(shutil.copyfile(sound[-1], own.with_name("altered.checkpoint")))
            disks.flip_bit(altered, self.nemesis.dice)
            audits += [(["--from", file], ["executors", True]) for file in {sound[-1], sound[len(sound) // 2]}] + [(["--from", altered], [2])]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda audit: self.audit(*audit), audits))

    def audit(self, words: list[object], lawful: list[object]) -> None:
        code, printed = self.network.granary("audit", *words)
        got = [printed["start"]["rests_on"], printed["state_root"] == printed["sealed_root"]] if "start" in printed else [code]
        self.recorder.note("step", check="checkpoints-are-true", story="history", what=f"audit {words}", got=got, lawful=[lawful], evidence=str(printed)[:500])
