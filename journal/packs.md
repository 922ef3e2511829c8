# Packs: a holder's closed history in files

## The problem

A holder kept every piece in RocksDB for ever. Three faults were measured, and a fourth followed on paper.

- One bad sector discarded the whole database.
- The damaged copy was kept, so a disk that was over half full could not repair itself.
- With a year's 300,000 files, opening took 6.5 s, and some synced writes 167 ms.
- A wiped holder followed the chain from block 0 and fetched each piece alone, which would take ten days after one year. It signed nothing meanwhile.

## The design

A **volume** is 8,192 blocks. It closes on a holder once a sealed block lies above it. Its pieces then move into a **pack**, and their headers and Merkle paths into a **proof file**.
The pack also has a coded share of the blocks, so that 20 packs alone give all history. [The formats](../docs/formats.md#packs) have the layout.

**One procedure makes every pack.** It fetches the volume's blocks downwards from a known digest, cuts them into stripes, and takes each piece from the old files' sound parts, or the database, or peers.
It writes two drafts, syncs them, reads them back, and checks every piece against the root that the chain names. Only then does it publish them. Packing, converting an old ledger, mending a sector, refilling
a wiped disk and taking over a seat differ only in where the pieces turn out to be. So the code for a rare repair runs every quarter of an hour.

Volumes are built newest first. The pack above names the last block of the one below, so old blocks need no signature, and retired keys cannot forge them.

**One rule deletes packed pieces.** A batch can be ordered only in the lifetime before its expiry. Once all the blocks of that time are in sound packs, its piece is packed or was never ordered.
The database is sorted by expiry, so that is one deletion of a range, and it needs no record of what was packed.

**A holder that is far behind jumps** to the end of a sealed volume, at least a batch lifetime before the seal. It signs once it is at the tip, and is `refilling` until it lacks nothing.
The jump needed two further rules.

- The skipped blocks may have ordered a piece that the holder has. So no piece that was cut before the jump expires. The range deletion takes it later.
- Slow blocks raise the horizon up to which a holder signs, and it may have skipped some. So its wait for old promises assumes that it has.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where packing gets blocks | From orderers again, or executors | Keeping them in the database until the volume closes. That writes on the live path, and conversion and repair would still need a second way. The price is that each holder fetches each block twice |
| Where repair gets blocks | The same | Decoding them from peers' shards. Without a certificate of the packs, 20 true shards cannot be told from 20 false ones. It becomes necessary only if orderers prune |
| The order of stripes | From the last block down | Upwards needs all headers first. An orderer reads whole blocks to serve headers, and that request replaces the follower's own |
| What a repairer asks for | The pieces of up to 256 named batches, with paths | A shard by volume and stripe, which saves 40 bytes a batch. A peer that has not packed the volume could not answer, so holders that all lacked it would deadlock |
| Checking fetched pieces | Rebuild, compare the root, and look at paths only if that fails | Checking each path first hashes a third more. Verifying each block's certificate costs 40 signatures or more, so it is done only for batches that do not come |
| Finding a batch's volume | A binary search of the files' heads, by time | An index in the database, which would be lost with it |
| A file's header | None. Each 64 KiB has its own checksum, and both files end in the same head | A header's sector would cost the whole file |
| The damaged database | Deleted when its room is needed | Deleting it at once, which a mistaken release would do on every node |
| Converting | In the one database, compacting each deleted range. A damaged value that the packer meets costs only that piece | A second, frozen database would also survive damage that the scrubber or a compaction meets. Every layer's reads would have to consult both |

Holders begin a volume at a random moment in the first quarter of the next, and rest between stripes. Drafts are synced every MiB, so that no one sync holds up the database's.

## Room for certificates and pruning

[Manifests](manifests.md) have since used this room.

A shard's layout follows from the blocks alone: a batch without a piece takes its place as zeros. The head has each shard's hash, as the leaves of a pack's root, and a version.
Paths are in a file of their own, which could be deleted. Two things are left to do then. A holder that has its piece of a wrongly coded or uncertified batch keeps it in the shard, so a certified root must mask it.
And the pieces that prove a batch wrongly coded are in the proof file, so they must outlive it. Only the simulator's checker reads the coded blocks so far.

## Figures

The machine was busy with other work, at four to six times its cores. Times by the wall clock are therefore only rough.

One real holder with no peers, on 385,000 generated volumes of one batch each, and on 2. These are three runs of each, in turn. The generator was not kept.

| | 2 volumes | 385,000 |
|---|---|---|
| Until its machine runs | 2.2, 2.4, 4.2 s | 3.4, 4.3, 4.6 s |
| Until it has also listed its files, in the background | 2.6, 2.8, 4.7 s | 7.4, 9.3, 9.3 s |
| Live heap | 15.4 to 15.6 MB | 15.5 MB |
| Resident | 213 to 219 MB | 217 to 235 MB |
| p99 of a synced write | 40, 17, 41 ms | 15, 22, 29 ms |
| Finding a random piece, in processor time | 0.10 ms, 2 files opened | 0.55 ms, 21 files opened |

Signing does not wait for the listing, and readiness waits 35 s for old promises anyway.

A ledger of 0.2.0 at 4/4/4 had 20,136 blocks and 717,872 transfers. A holder's database shrank from 202 MB to 60, beside 144 MB of packs and 12 of proofs. An audit from genesis then passed.
One sector of a pack was then zeroed, on a disk that was 91% full. The scrubber reached it after 153 s, the holder was `refilling` for 2 s, and no other file was replaced.

Rebuilding at 60 holders does 130 MB of batches in a processor second if they have 17 kB, and 210 to 240 if they have 83 kB. So a day's 60 GB takes at most 460 processor seconds, and the rate of 64 MB/s is the limit: 16 minutes.

A wiped holder among 60 was timed in the simulator, with round trips of about 20 ms and no model of processors or bandwidth. Its volumes had up to 130 MB, where a day's mean is 600.

| A third of its peers | 249 MB in batches of 83 kB | 127 MB in batches of 17 kB |
|---|---|---|
| Honest | 4.8 s | 2.8 s |
| Silent | 5.0 s | 3.1 s |
| Lying | 4.9 s | 2.8 s |

After the first second that is 55 to 65 MB/s, or a day in 15 to 18 minutes. A whole day has not been repaired, and neither has any history on 60 real holders under load.

## Limits

- Twenty liars who all announce that they are repairing still slow a repair tenfold.
- Reading back [passes the system's cache](bugs/B2246-a-draft-was-read-back-from-memory.md), but not the device's. A device that loses a synced write is then found by the scrubber.
- Sound packs mend lost proof files, but [not beside every lie](bugs/B2630-lost-proof-files-beside-liars.md).
- One volume is built at a time, so one that cannot be finished holds up the others.
- Damage that the scrubber, a reader or a compaction meets in the database halts the node while it is [salvaged](salvage.md).

## Wrong guesses

- The simulated files first survived a wipe and a rollback. Tests that compared the files afterwards passed without repairing anything, and only the one that watched the repair's status failed.
- The first checksum covered a file's name, so a copy could not be read under another. The name is now a tag beside the checksum.
- Files first left 128 MiB free for the database. A disk of 1 GB that is 90% full could then never have been repaired.
