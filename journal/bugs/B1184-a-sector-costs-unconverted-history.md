# B1184: one bad sector cost all the history that a node had not converted

Found on real processes. 0.2.0 has the same fault for all its data, but conversion rereads every node's old sectors at the same time.

## Symptom

In a stopped 4/4/4 ledger of 0.2.0, one sector was zeroed at a different place on each of three holders. Within 15 s of the upgrade all three had set their databases aside. Only one holder then had the first
volume, and two are needed. Its other pieces were left in `damaged-first`, which no node read again. Two orderers with one bad sector each lost their databases 6 s apart.
Independent testing, by a model, then showed it on a ledger with no closed volume: the open volume of any ledger was lost in the same way.

## Cause

Only the packer passed over damage in a holder's database. The scrubber, a reader or a compaction reported it, and the node then started empty. In a table file that was so on every layer.

## Fix

A node [salvages](../salvage.md) the sound pieces or blocks of a damaged database into its next one, and may delete a file only after that.

## Tests

`DatabaseSalvageTest`, `PacksTest.damageThatTheScrubberMeetsInABacklogCostsOnlyThatPiece`, `ScrubbingTest.blocksThatOnlyTheDamagedDatabaseHasAreSalvaged` and
`ClosedHistoryTest.aDamagedLogIsFilledFromItsOwnSalvagedBlocks`.
