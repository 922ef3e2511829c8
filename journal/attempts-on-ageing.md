# Attempts to make closed history lose something

Somebody who wrote none of [the packs](packs.md), [the files of rows](closed-history.md) or [the checkpoints](checkpoint-files.md) read their code, and then tried real 4/4/4 networks of 6798d28d.
Two attempts lost pieces, each with damage on more holders than the layer survives: [B1181](bugs/B1181-a-restored-database-swept-unread.md), and [B1184](bugs/B1184-a-sector-costs-unconverted-history.md), which [salvage](salvage.md) has since fixed.
[B1180](bugs/B1180-a-restart-forgot-a-wrong-pack.md) and [B1182](bugs/B1182-a-foreign-file-passed-the-scrubber.md) gave a false `ready`, and [B1183](bugs/B1183-a-key-used-twice-across-a-checkpoint.md) an audit that passed wrongly.
No id or key paid again.

The machine's 32 cores had a load of 80 to 315 from other work, so every time here is rough.

## What held

| Attempt | Result |
|---|---|
| A ledger of 0.2.0 with 8,394 blocks and 180,000 transfers converted under 53 kills, with no regard to quorums. Nodes were killed as each kind of draft appeared, and after each publication | All files were made. An audit from genesis passed, an id of block 20 got its first answer, and a statement had the same count and balances. The benchmark's 59,682 transfers had no violation |
| Volumes of 32 blocks under 500 keyed transfers a second, with trades, feeds and statements. One node of each layer at a time had a file of every kind zeroed in one sector, truncated or swapped. It also lost, or was given an older copy of, only its database or only its files | Each of 29 faults ended in `ready` within 83 s. All 224,395 transfers were saved, with no violation. Only orderers and executors also had single files deleted or emptied, and a wipe |
| At one moment, seven volumes' files were deleted on all orderers, and their results and entries on all executors, with seven files of ids. Three executors lost all filed keys, two holders seven packs, and the other two four proof files | All were whole in 100 s, one replay included. An old id got its first answer, and `pay --check` with an empty cache found all 3,000 rows paid |
| On that ledger, a recovery after every orderer lost its database and kept its files; then a node of each layer replaced | An audit from genesis passed with one holder stopped. After B1183's fix, one from the recovery's checkpoint counted the same 228,511 keys |
| A holder converted a volume of 58 MB with 72 MiB free | It stayed `ready`, said that it had no room, and packed once it had |
| A zeroed sector in a large value of two executors' unconverted databases | Each repaired one volume, and kept its database |
| In the simulator, every executor loses all its files of one kind, or all but the chain | They are computed again. Keys alone are not, until one executor is wiped. Both are now tests |
| Seeds 70,000 to 70,059 at 4/4/4 | 70,021 and 70,051 had the symptom of [B1120](bugs/B1120-ready-before-listing-files.md), and pass on a tree with its fix |

## A volume of 8,192 blocks

With a tick of 20 ms it took 2.66 million transfers of 173 bytes, most at 15,000 a second. It closed under 500 a second.

| | Resident before, and at most while filing | Files | Database before and after |
|---|---|---|---|
| Orderer | 218, 225 MiB | 15 MiB | 19, 2 MiB |
| Holder | 473, 549 MiB | 258 MiB | 260, 9 MiB |
| Executor | 1,451, 1,529 MiB | 435 MiB | 509, 240 MiB |

Those are samples 10 s apart. The slowest transfer after the volume closed took 642 ms, against 574 in the half minute in which it did.

## Not tried

- Twelve million transfers of 500 bytes in a volume, which need about 30 GB at 4/4/4; a volume that closes under 15,000 a second; and full size.
- On real processes: void batches, foreign files, and a recovery or a replacement aimed at a volume's last block.
- By reading, an orderer's file of a branch that a recovery gave up would pass the scrubber if it were put back from a backup without its database. Readers would refuse its blocks.
