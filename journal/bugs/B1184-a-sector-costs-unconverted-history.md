# B1184: one bad sector still costs all the history that a node has not converted

**Open.** Found on real processes. 0.2.0 has the same fault for all its data, but conversion rereads every node's old sectors at the same time.

## Symptom

In a stopped 4/4/4 ledger of 0.2.0, one sector was zeroed at a different place on each of three holders. Within 15 s of the upgrade all three had set their databases aside. Only one holder then had the first
volume, and two are needed. Its other pieces were left in `damaged-first`, which no node reads again. Two orderers with one bad sector each lost their databases 6 s apart.

## Cause

Only the packer passes over damage in a holder's database. The scrubber, a reader or a compaction reports it, and the node then starts empty. In a table file that is so on every layer.

## What would fix it

The old database would have to stay frozen beside a new one, so that no compaction touches it. Letting only the scrubber pass over damage would not do, since most small pieces lie in table files.

Until then the upgrade's first step is to inspect and back up each node. `PacksTest.damageThatTheScrubberMeetsInABacklogCostsOnlyThatPiece` shows the bug.
