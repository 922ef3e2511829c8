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

In the first tester's case, all 15 cuts of 16 bytes were noticed. No store was damaged at the next start, nor after 579 more cuts and deletions and a kill.

Another tester made about 635 cuts and deletions, and none left a damaged store.

A new log that was cut to nothing during its very first write looked like one that a flush had just begun. An empty log now passes only if the one before it has the write, which `aNewLogThatIsCutToNothingDuringItsFirstWriteIsNoticed` shows.
