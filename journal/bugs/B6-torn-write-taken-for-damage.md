# B6: an ordinary power cut on ext4 was taken for damage

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

If the power fails during a sync, ext4 can leave the log's last record at its full length, with zeros for its end. The node took that for damage, and set its whole disk aside.
With two of four orderers so hit, ordering halted for good.

## Cause

RocksDB was told to tolerate only a last record that is too short. Tolerating more was not safe either: the mark of what had been synced was not itself synced, so it could be far behind.

## Fix

A confirmed record whose end was zeroed later has the same bytes as one that was torn before its sync. Only something that becomes durable after the sync, and before the
confirmation, can tell them apart. So `SyncWatermark` is now synced at that point. The replay stops at the first bad record, and the store is damaged exactly if that is short of the mark.
A mark that is missing, or fails its checksum, can vouch for nothing, and is damage too.

A power cut can also keep a later unsynced write and lose an earlier one. `GaplessReplay` ends the replay at such a gap, where RocksDB would step over it.

## Cost

Every synced write takes two syncs, one after the other. On one busy machine the median of a small write went from about 0.5 ms to about 0.8 ms. The effect on a full network was not measured.
The mark relies on a disk writing one sector whole or not at all.

## Tests

`PowerCutTest`, whose first case failed before. On real processes, two of four orderers with that tail came back `ready`, and a transfer settled.

Eight stores wrote to one ext4 file system, which was shut down under them 60 times. The old code refused 15 of the 480 as damaged. The new code opened all 480, with every confirmed write.

## Attempts to break it

A store was copied with `cp -a` before each of 304 system calls that change it, from its first start through writes, flushes and two more openings to its being set aside. Each copy was opened as it was, as after a kill,
and again with its logs, tables and `MANIFEST` cut to their last sync, as after a power cut. Each was first opened only to read, as `inspect` does. All had every confirmed write, and none was taken for damage.
Entries of a folder that a power cut loses or reorders were not tried.
