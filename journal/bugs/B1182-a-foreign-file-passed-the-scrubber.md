# B1182: another node's file passed an executor's scrubber for ever

Found by reading. No release had it.

## Cause

A file of rows has a label, and reads as lost under any other. The scrubber checked only checksums. So a file of the id index that came from a peer, or from a backup before a wipe, went unnoticed while the node said `ready`.
The first retry of an old id then waited for 2.3 hours of results to be indexed again. A file of another network, on an orderer too, hid a real loss in the same way.

## Fix

The scrubber compares the label once in each pass. `ClosedHistoryTest.theScrubberFindsAFileOfAnotherNode` covers it.

## Cost

One more read of 64 KiB for each file in a pass.
