# B2243: `inspect` passed another executor's attestations

Found by a model, by reading the code.

## How it showed

In the simulator, an inspection named no flaw in a file of attestations that had been copied from a peer. The node itself refuses that file.

## Cause

The file's label is made from the node's public key, and `inspect` reads no key file.

## Fix

It takes the public key from the database, or for a founder from the genesis that `node.toml` names. Only in a bare backup from the first epoch is the label still unknown.

## Test

`PacksTest.anInspectionNamesAnotherNodesFiles`, which failed before.
