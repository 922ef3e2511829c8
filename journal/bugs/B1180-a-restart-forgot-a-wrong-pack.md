# B1180: a restart made a holder with a wrong pack `ready`

Found by reading. No release had it.

## Cause

A pack of another seat has sound checksums. The holder kept it, raised an alarm and counted as faulty, but noted that only in memory. The scrubber's place is on disk, so after a restart the
holder said `ready` until its next pass, up to 20 days later. A restart is also how the alarm is cleared.

## Fix

The disk lists such a volume as damaged. The next start reads its heads before it builds anything, and so judges it afresh. `PacksTest.aRestartDoesNotMakeAHolderWithAWrongFileReady` covers it.

## Cost

A file with the right head and a false piece is rebuilt after a restart, without being moved away first. Its true pieces are kept, and the new file is checked against the chain.
