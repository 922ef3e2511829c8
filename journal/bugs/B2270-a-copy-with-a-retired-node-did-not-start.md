# B2270: a copy of a local network that had replaced a node did not start

Found by a model, with the first run of `CharteredLedgerIT`. Fixed. It was never released.

## How it showed

`up` in an unpacked copy ended with 2: "there is no file nodes/storage-3/node.toml".

## Cause

The check that a copy does not share its original's data read the configuration in every node's folder. A node that has retired leaves a folder with only its log.

## Fix

The check skips a folder that has no configuration, since no node can start from it.

## Cost

None.

## Tests

`CharteredLedgerIT` opens such a copy. It failed in this way before the fix.
