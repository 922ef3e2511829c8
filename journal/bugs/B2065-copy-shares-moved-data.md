# B2065: a copy of a local ledger wrote into the original's databases

Found by independent testing of the operator's tools, by a model.

## How it showed

After `up --data DISK`, a copy made with `cp -a` ran without a warning. The original's orderers then refused to vote, and after a forced recovery it had the copy's transfer.

## Cause

`--data` leaves absolute links, which a copy keeps.

## Fix

A folder at a new path is refused while any node's data, as its `node.toml` gives it, lies outside the folder. The message says how to bring the data along. It counts as renamed only if it has its inode, and nothing is at the old path.

At first the inode alone decided. Independent testing of the fix, by a model, found that this refused a backup that was restored in place, and let a clone of the file system through.
Whatever is put at the old path is taken for a restore, and gets the data, while the renamed original is refused. That case of the testing therefore still shows, by choice.

We did not record an owner beside the moved data. Data that was moved earlier has none, so the first copy to run would have become its owner.

## Cost

A folder that is moved to another file system is a copy too, and must bring its data along. `up --data` can then move that out again.

## Tests

`LocalNetworkTest.aCopyWhoseDataIsTheOriginalsIsRefusedButARenamedFolderIsNot`, which failed before.
