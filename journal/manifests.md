# Manifests: holders and orderers that prune

## The problem

The network kept 10.7 bytes for a byte of transactions. Of a day's 643 GB, proof files were 133 and the orderers' blocks 145. Neither could go. Without paths a reader cannot tell 20 true
pieces from 20 false ones, and the blocks in the packs never had paths.

## The design

A **manifest** has two hashes for each seat's shard of one stripe: of its piece of the blocks, and of the rest. It only tells a reader which shards belong together. Blocks are still checked
by their hashes and batches by their roots. [The formats](../docs/formats.md#packs) have the layout.

- **A shard travels with its manifest.** So there is one request, and nothing is signed or agreed. A manifest that 21 holders offer is tried at once, and the others once everybody has been asked.
- **One procedure makes every pack, as before.** In a ledger that prunes, it rebuilds each stripe whole, and computes the seat's share and the manifest from that. It packs, converts, mends and refills.
  The first holders to reach a volume fetch pieces with paths. The later ones read the earlier ones' packs.
- **Odd batches** are uncertified, untimely or wrongly coded. Honest holders differ in what they have of those, so they are hashed as zeros, and their pieces are kept with the manifests, with paths.
- **A notice** names the volumes that a verified holder has read back from its own disk, once it has also read the last one's last stripe from its peers. It names only volumes that are old enough.
- **The floor** is what 40 current notices cover, or what 21 holders say that their floor is. A holder syncs it, and deletes the proof files of its own sound volumes below it. An orderer checks the age again itself.

`PieceFetcher`, `ChainFollower`, `BlockDescent` and an executor's `LogBackfill` turn to the packs by themselves. So `audit` needs no archiver, and executors that have all lost their disks replay from the packs alone.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Telling true shards from false | Manifests | A decoder that locates errors needs no file, but bears only 2 × liars + absent ≤ 40. One wiped holder beside 20 liars is 41 |
| Who computes a manifest | Every holder | Taking the one that 21 name halves the traffic, from 3.6 to 1.9 TB a day in all. It is a second way to make a file, and rests on others' word. Either is under 1 MB/s for a holder |
| Which ledgers have manifests | Those whose charter prunes, or ever has | All of version 3. At 15,000 a second that is 0.08 cores for each holder, or five on a machine that runs all 60, for nothing. **So `UnprovenFetcher` and [B2630](bugs/B2630-lost-proof-files-beside-liars.md) remain where no charter prunes** |
| Repair | The holder rebuilds for itself | Peers rebuild its shards. That would take 3 minutes a day and not 8, but lets 20 liars spend everybody's disks |
| Reading blocks upwards | Down from the tip by hashes first, as a header walk does | Believing 21 holders until a finalization is reached. An executor would echo on their word |
| Deleting proof files | By volume, below a floor | `FileFloors` deletes everything below a floor, also where this holder has no manifests yet |
| An orderer that has lost its floor | The holders' floors | Its peers' floors, which is a second message and a second rule |

## Figures

**Bytes.** At 60 holders, manifests were 0.9 to 1.0% of the packs, and packs 3.05 times the batches (simulator, batches of 83 kB). With the earlier measurement of 191 GB of packs and 67 GB on five archivers for a day's 60 GB,
that is 260 GB, or **4.3 times**. This is a sum of parts. No full-size network has been measured after pruning.

**Repair.** One simulated holder among 60 was wiped, and repaired 170 MB in two volumes, with their blocks from the packs. These are single runs, with no load and no model of processors or bandwidth.

| Its peers | MB/s | Received, as a multiple of the batches |
|---|--:|--:|
| Four silent | 196 | 1.2 |
| Twenty silent | 133 | 1.6 |
| Twenty send false shards | 194 | 1.2 |
| Twenty answer 140 ms late, just within the timeout | 111 | 1.4 |
| Twenty answer 350 ms late | 221 | 1.2 |

Hashing, decoding and coding again did 86 to 126 MB in a processor second with batches of 83 kB, and 93 to 105 with 17 kB, on cores that were busy with other work. A holder has two background threads.
So a day's 60 GB should take 5 to 9 minutes, and about 10 on a gigabit link, or 12 to 14 there beside liars. **No whole day has been repaired, and none on real processes or under load.** A crowded machine keeps to the old shared rate, which 20 liars can cut tenfold.

**An old ledger.** A ledger of 0.4.0 at 4/4/4, with volumes of 16 blocks, was upgraded. Version 3 deleted nothing. A charter then began pruning, beside 1,171 keyed payments, none of which failed. In turn a holder and an orderer were killed,
two were rolled back to before the charter, five of one holder's files were zeroed or deleted, and two were wiped. All became verified again, and an audit from genesis passed with one holder down. Its 26 old keys, its bank file and its 10,008 accounts gave their original answers, in a later start. The first try at that hung, since gateways did not yet ask archivers for old transactions.

## Wrong guesses

- The parts of a shard were joined in the order in which they came. The simulator reorders messages, so no stripe over 64 KiB could be read. Every test passed, since building falls back on pieces, until one waited for a deletion. The stripe that a holder must read before its notice is what caught it.
- A batch from the packs arrives after a task, and not inside `receive`, at whose end the executor dispatches its checks. A replay stopped at the last batch of a stripe.
- Only a holder that is behind on the chain could jump. One that follows it but lacks pieces would have asked for their pruned paths for ever.
- The first timeout was 400 ms, and blocks were read from 21 holders. Twenty peers that answered just within it held a repair to 55 MB/s, although its blocks came from orderers. It is now 150 ms, and blocks are asked of 41.
- Skipping the certificates under any manifest that decoded was [B3050](bugs/B3050-liars-could-split-the-manifests.md).

## Limits

- A bad sector costs the holder a rebuild of its whole volume, and a newcomer rebuilds where it used to copy.
- Below the floor, damaged packs mend each other by the stripe, and no longer by 64 KiB.
- A notice covers all lower volumes, and volumes are converted newest first. So an old ledger prunes nothing until 40 holders have converted all of it.
- Finalizations are not in the packs. Only archivers keep the old ones, and nothing needs them.
- Reading upwards fetches the blocks two or three times.
