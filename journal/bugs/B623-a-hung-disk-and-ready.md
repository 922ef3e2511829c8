# B623: an orderer whose disk hung stayed `ready`

Found by a tester of the operator's tools, on real processes.

## How it showed

With syncs that did not return, `status` said "4 of 4 ready, survives 1 more fault". An operator who then took another orderer away stopped the ledger. If it was the disk of the vote mark, `/ready`, `/health` and the metrics
showed nothing either.

## Cause

Such an orderer casts no vote, but follows the others' certificates in memory. Only the HTTP pages looked at how long a write had taken, and the mark's writes were not timed.

## Fix

The mark's write counts as the disk's. While one write has taken 10 s, a node of any layer reports itself as `halted`, to `status` and to its peers as well.

## Cost

None. The state is only reported, and the node goes on when the write returns.

## Tests

`HungDiskTest` fails without the fix.

## Attempts to break it

The tester's case was run again on real processes, and `status` showed `halted` and no margin.

Another tester saw it hold for a vote mark and a storage node. An orderer whose syncs take 8 s each stays `ready`. An executor whose syncs were set to hang stayed `ready` for 26 s, and it was not checked whether it had tried one.
