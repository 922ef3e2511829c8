# B2125: a client that reached only orderers never found moved nodes

Found by independent testing of epochs, by a model.

## How it showed

All storage nodes and executors moved. `transfer` got no answer, and a gateway gave 503 even with a holder in reach.

## Cause

Clients dial no orderer, and fell back only on contacts and on founders that had gone. The gateway's second client dials only executors, and took its sibling's directory only if that was of a later epoch.

## Fix

While over a third of its nodes are missing, a client also tries the nodes that it does not otherwise dial. Clients of one process share addresses within an epoch.

## Cost

Up to two more handshakes a second while those nodes are missing.

## Tests

`EpochLinksTest.aClientLearnsFromAnOrdererWhereItsNodeHasMoved` and `aClientLearnsOfAMoveFromAnotherInItsProcess`.
