# B2064: a payment in a stopped local ledger ran on its copy

Found by independent testing of the operator's tools, by a model.

## How it showed

After `down`, `cp -a real trial` and `up --dir trial`, `transfer --dir real` said `settled`. The copy had paid, and the original never had the payment.

## Cause

A copy has the same genesis and keys, and kept the original's ports if they were free.

## Fix

Ports belong to the path at which the nodes were last started, which their pid files have recorded since 0.2.0. A stopped folder at any other path takes new ports, for its gateway too.
It does so at its first command, and not only at `up`, or a payment in a fresh copy would run on the original. `inspect` changes nothing, since it reaches no node.
A folder with no nodes is only a client, and keeps its addresses. Our first fix moved those too, so that a second gateway in such a folder was never ready.

| Option | Why not |
|---|---|
| New ports for every new inode | A backup that is restored in place would lose its clients, and so would every folder of 0.2.0, which recorded no inode |
| Refuse a command if its ports are open and its folder runs no node | A command that is already waiting, or a member's folder with the original's genesis, would still reach the copy |
| Let a renamed folder keep its ports | A backup that is later restored at the old path would share them |

Two copies that have both run under 936464d3 on the same ports are not told apart until one is started while the other runs.

## Cost

A folder that is moved gets new ports even if its own are free, so its clients need its `genesis.json` again.

## Tests

`LocalNetworkTest.aCopyHasPortsOfItsOwnFromItsFirstCommandOn`, which failed before, and `aBackupThatIsRestoredInPlaceKeepsItsPorts`.
