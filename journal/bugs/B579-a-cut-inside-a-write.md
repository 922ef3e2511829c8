# B579: a log that was cut inside the write that was being synced passed for whole

Found by a tester of the store's fixes, on real processes.

## How it showed

Under load, the last 1 or 16 bytes were cut off a log just after it grew. The node stayed `ready`, and was damaged at its next start, when it recovered from its peers. That broke P73.

## Cause

[B552](B552-a-log-cut-under-load.md)'s check sampled the log's end after the write had returned, so a cut during the sync became the expected end.

## Fix

`CurrentLog` reads each write back before it is confirmed. Its records must have their checksums, and the last must end a write, exactly where the log ends. If not, the log is replaced from memory, as before.
A mismatch thus costs a flush and a warning, and is never reported as damage.

Demanding the exact length would not have been enough: RocksDB hands over a long write in parts, and a cut between two of them leaves a hole in a log of the right length.

## Cost

Every byte of the log is read once from the page cache, and checksummed, by the thread that writes. The effect on speed was not measured.

## Tests

`CurrentLogTest`, eight of whose cases fail without the fix. Two more guard against false alarms, at the ends of blocks and around a flush.

## Attempts to break it

By the fix's author only. In the tester's run, all 15 cuts of 16 bytes were noticed. No store was damaged at the next start, nor after 579 more cuts and deletions and a kill.

A new log that is cut to nothing during its very first write looks like one that a flush has just begun. By reading, that cut is noticed only at the next write, so a stop before then leaves damage, which the next opening reports.
