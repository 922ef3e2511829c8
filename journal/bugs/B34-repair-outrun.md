# B34: one member, or peers' claims, kept storage nodes from ever being `ready`

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

One member sent 20 valid full batches a second to only 40 holders. The other 20 lacked more and more pieces, and were never `ready`. Nineteen
liars did the same to one wiped node under the ordinary peak load, by claiming that they too were repairing.

## Cause

`ready` required that no piece at all be missing, even of batches that the node never signed for and that were ordered long after its start.
And `RepairPacer` divided one rate among all who claimed to repair, down to 6.4 MB/s, while the chain may add 36 MB/s.

## Fix

`ready` requires the pieces that the node signed for, and its history up to the end of its old promises, or up to when it last caught up with the chain. That is
a fixed amount, and it is repaired first. Later gaps are still filled, and `pieces_missing` counts them, but no certificate relies on them, so the next node may be wiped all the same.

Each batch that a node at the tip finds missing pays for one repair, outside the shared rate. Claims can still slow the repair of history, but the backlog shrinks under any load.

## Cost

A `ready` node may lack any number of recent pieces that it never signed for, where the limit was 256. Under such an attack each skipped node reads
every batch that skipped it, so repair can take more than the shared 128 MB/s.

## Tests

`OneMemberOutrunsRepairTest` and `OutrunRepairTest` are the cases that showed it, and both failed before the fix. The second now also requires a small backlog.
`RepairPacerTest` checks the pace with 59 claims.

## Attempts to break it

None succeeded. `RollingLossTest` loses no batch although nodes are `ready` without recent pieces. With all 20 liars present a wipe is a 21st fault, which was never covered.
`OutrunRepairTest` was run once with a restart in place of the wipe, so that gaps are filled at their slower pace. The node became `ready`, and under the liars' claims it then lacked 194 recent pieces.
The load of 20 skipped nodes that all repair at the chain's pace was not measured.
