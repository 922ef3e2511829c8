# B75. An orderer whose whole machine goes back to a snapshot may vote twice (open)

## How it showed

It is what remains of [B7](B7-old-disk-fork.md). If the vote mark is restored together with the data, the two match. The orderer then
notices only if a peer shows it a vote that it has lost. In a partition, beside f liars, the chain forks as it did before.

## Cause

The orderers cannot fix it among themselves, on machines whose every byte can be restored. Take n = 3f + 1, an honest orderer x, and groups A, B and L of f nodes each.

- In the first run, x stops at a moment t, and is started later. A is Byzantine and silent. B and L are honest, and have seen nothing since t.
  Only f nodes are faulty and every quorum needs x, so x must vote on the word of B and L, or one restart halts the ledger for good.
- In the second run, a snapshot of x is taken at t, and x goes on voting with A and L while B is cut off. Now A is honest and L lies. Then x is restored.
  A's messages are slow, B has seen nothing since t, and L says what it said in the first run.

In both runs x starts from the same bytes, at the same time, and receives the same messages. So it votes in the second run too, in a view in which
it has voted before. Waiting for one more answer, or taking a fence at every start, only chooses to halt in the first run.

## Fix

None. The mark would have to live where a snapshot does not reach: in a counter of a TPM or an HSM, in another layer (see below), or on a volume that is left out
of snapshots. `mark/` may be such a volume today. Otherwise such a node is one of the f faults, unless
the operator runs `node fence` after restoring a whole machine.

## Cost

None.

## Tests

`OldDiskTest.oneOrdererOnASnapshotOfItsWholeMachineBesideAThirdOfLiarsForksNothing` is expected to fail. Its control, with a forced fence,
passes. `spec/check machine-snapshot` prints the shortest such run.

## Attempts to break it

A second reader found the two runs sound, for any rule that uses only the orderers. But this record first said that no fix is possible in software, and **that is not shown**.
The runs leave out the other layers, whose faults are counted apart. An orderer could have 9 of the 13 executors store each stamp before its vote leaves, and ask 9 at
each start. Any two such sets share an honest executor, so the second run would differ from the first.

That was not built or tried. Every vote would wait for a round trip and a sync in another layer. Ordering would stop whenever 5 executors were down, and its safety after a restore
would rest on executors' disks, which today may all be wiped and recomputed.
