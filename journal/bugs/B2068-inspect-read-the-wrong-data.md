# B2068: `inspect` found no damage in the wrong folder, or in another seat's pack

Found by independent testing of the operator's tools and of storage, by a model.

## How it showed

With `data` set in `node.toml`, `inspect` read the leftover `data/`, and passed a node that was running or damaged. It also passed a holder that had a peer's pack in place of its own.

## Cause

It guessed the paths of the data and the mark, and had its own check of files, which read only checksums.

## Fix

It takes both paths from `node.toml`, and names the database that it read. It checks files with the code of the node's own `StartCheck`, with their heads and labels. An unfinished salvage counts as damage.
It no longer advises deleting a damaged database, which would now throw away what the node can salvage.

The label of an executor's attestations [came later](B2243-inspect-passed-foreign-attestations.md).

## Tests

`InspectTest` and `PacksTest.anInspectionNamesAnotherNodesFiles`.
