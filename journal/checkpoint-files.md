# Checkpoint files

## The problem

Every replay and every audit began at block 0. At 20 to 40 minutes for each day of history, a hole of one block in the tenth year cost 50 to 100 days.

## The format

A file is the head, followed by the answers of state sync in an order that follows from the head: the register's pages, the id window's records and results, and the last pages of each key log.
One walk lists the parts and checks each against the earlier ones. Four users share it: an executor writing from its own ledger, one fetching from peers, a loader, and an auditor writing from memory.

| Choice | Alternative | Why |
|---|---|---|
| Exact heights: the last block of every 128th volume, and each opening block | The first seal after them, which the file would carry | Executors see different seals, and one that is catching up sees none. With exact heights all files are the same, so a part can come from any peer |
| A fetched head needs the word of more than f present executors | The seal in the file | Retired keys can forge an old epoch's seal |
| Records in parts aligned to multiples of 256 | Counted down from the head, as state sync does | An audit that runs ten blocks from a checkpoint would need records below those that it loaded |
| Written through a pinned height, at 8 MiB/s | Copying the register between two blocks | The copy would stop all executors at the same block. A pin costs the machine's thread one page at a time |

## What an audit's start rests on

A false start leads to a root that no present seal has, unless the executors made both. So an audit from an executor's file rests on their signatures, and says so.
It first asks them what they signed at that height, so that a false file is not blamed on them. An auditor signs into its own file the height above which it has replayed.
Only the same key believes that note, so an executor cannot hand out a file that claims to have been audited.

## Limits

- If all executors stop while they write a checkpoint, that height never gets one, and replays use the one before. A ledger of 0.2.0 has none for its earlier heights, though `audit --out` makes one.
- Holders keep no checkpoint, so losing every executor's disk still means a replay from genesis. That would need signatures in the file, which can be another row after the parts.
- An audit from a checkpoint does not compare later payment keys with earlier ones. The file would have to hold every key ever used.
