# Salvaging a damaged database

## The problem

A node that met one bad sector in its database started with an empty one. Whatever was not yet in a file was then lost to it: usually under two volumes, but all of history just after the upgrade from 0.2.0.
That upgrade also rereads every node's old sectors at once, so damage that had gathered for months strikes together. Three of four holders lost a volume so ([B1184](bugs/B1184-a-sector-costs-unconverted-history.md)).

## The rule

**A new database begins with every piece or block of the damaged one that is still sound, and no file of the damaged one may be deleted before that is synced.**

Pieces and blocks are proven by their hashes, so they can be believed without the rest. Results, entries and keys follow from them. Votes, promises and cursors cannot be believed beside a hole,
so the node still counts its disk as lost: an orderer takes its fence, and a holder is `refilling` until it has followed the chain.

- Each table, blob file and log is read by itself, and deletions are ignored. So the database need not open, and a damaged `MANIFEST` costs nothing.
- A piece goes back under its own key, where following the chain, packing and serving already look. It must match its root, and be this seat's.
- A block may be of a branch that was given up. It waits under its height and digest until the block above a gap names it. Leftovers go when their volume is filed.
- Salvaged blocks need not be served. Every node fills downwards, so the one whose hole is lowest can supply the others, who then pass it and supply it.
- The folder is `unsalvaged-0` until it is empty. Each file moves to `damaged-*` once it has been read, and only those folders are deleted for room. So the disk needs room for one file, and for [those with a flaw](bugs/B2241-a-salvaged-copy-went-unreplaced.md).
- A `damaged-*` folder without the file `SALVAGED` is an earlier release's, and is salvaged into the present database.

| Option | Why not |
|---|---|
| Keep the damaged database open, read-only, under the new one | It must open, which a bad footer, log or list of files prevents. It cannot shrink, so a disk that is over half full could never convert. Every reader of pieces would look twice |
| Go on in the same database, and read damage as absence | A compaction that meets the damage stops all writes. A lost deletion or vote would go unnoticed |
| RocksDB's `RepairDB` | Its Java library does not offer it |
| Salvage while the node runs | A repair that had begun would have to look again for each piece that turns up. A converted database is small, so little time would be saved |
| After a bad blob header, believe the next good one | A plain piece is a member's own bytes, and can hold a false record. The tables have the true offsets, and a record that none names is kept only if its own hash proves it |

Independent testing of the first version, by a model, brought two more cases. A table was read from both ends, and the rest was halved at most 1,024 times. With damage in its first or last block, all those tries went to keys
that no row has, and everything up to a second bad block was lost. The search now drops a half that meets the same block. And an earlier release's copy that could not be read could halt a sound node, so it is now left for a later start.

## Figures

A stopped 4/4/4 ledger of 0.2.0 had 12,083 blocks and 123,137 transactions. One sector was zeroed in a table file of each of the four holders and of one orderer, and one in a blob file. This is one run on a busy machine.
All five nodes met their damage within 40 s of the upgrade. Each salvage took 1.5 to 3 s, with the pause of 1 s before it. The holders kept 48,978 to 48,984 of about 48,990 pieces, and fetched the rest.
All four packed the first volume, and an audit from genesis passed with one holder stopped.

In a second run all four orderers had one bad sector each, at different heights. All salvaged within 25 s, and ordering halted, since none could take a fence. After `amend --recover` all were `ready`, and an audit from genesis passed.

## Limits

- The node is halted while it salvages. For a year of unconverted history that would be hours.
- What shares a checksum with the bad sector is lost to this node: one or two large values, 4 KiB of a table, or the rest of a 32 KiB block of a log and of the write that crosses its end.
  Behind a damaged index or footer, a table is read from its start up to any second damage, and its finalizations are lost.
- A sector that [cannot be read](bugs/B2066-a-sector-that-cannot-be-read.md) is waited for, and then counts as zeros. If it can be read at a later start, it is salvaged then.
- Evidence is not salvaged. Other nodes that saw the misbehaviour keep theirs.
- If more than f orderers are damaged together, their blocks survive, but none can take a fence, and the members must [recover](../docs/recovery.md).
