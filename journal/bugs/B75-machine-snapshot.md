# B75. An orderer whose whole machine goes back to a snapshot may vote twice

Found by a developer, while fixing another bug.

**Its harm is removed by the echo.** The proof below stands: ordering can still fork. But executors attest a block only once n−f of them have synced it, so at most one branch is saved, and holders delete only under a seal.
[`SECURITY.md`](../../SECURITY.md#a-restored-machine) says what is left. The marked test asked the orderers for what the proof rules out. Its replacement,
`ForkedOrderingTest.oneOrdererOnASnapshotOfItsWholeMachineBesideAThirdOfLiarsSavesNoRivalTransfer`, makes the same fork under a whole ledger. Without the echo it fails with two attested branches.

The rest of this page describes the state before that.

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

The other layers cannot help. Ordering must be safe even if one of them is wholly Byzantine (P12), and go on while one is down. Such a layer says in the second run what
it said in the first.

## Fix

**In part.** The running machine remembers the mark, in `/dev/shm`. A mark that is older than that memory was restored, and the node takes a fence. So a restore of the whole
folder, or a rollback of its file system, is noticed unless the machine has restarted since. The memory is written after the file, so a kill is no restore.

**The rest was built, and undone.** It chose to halt in the first run (commit "Try to have an orderer abstain after its machine restarts…"):

1. A node whose machine remembered nothing waited for 21 *other* orderers, and not 20. One of them then knows how far it can have come.
2. Up to there it voted neither to notarize nor to finalize. It voted to nullify once 21 others had said that they would never finalize that view.
3. An operator could vouch for the disk, to end the wait.

`OldDiskTest` then passed, with no cost to a running node. But a bare quorum that lost power stayed down: `SimplexPitfallsTest.bareQuorumThatCrashes…` and 18 seeds of `SweepTest`
ordered nothing, and nine other tests failed, which were not looked into. So ten silent orderers, or one lost site, and a single reboot halted the ledger until an operator acted, and the two runs show that no
variant avoids it.

A fork is the greater harm. But it takes eleven faults, a partition and a restore that the manual forbids, while the halt takes only what the ledger promises to survive (P18). Keeping the
change would have meant taking that out of the fault tests. Nor would it have covered a snapshot of the machine's memory, which looks like a pause.

What is left is hardware that does not go back: a counter in a TPM or an HSM, or a volume that is left out of snapshots, as `mark/` may be today.
Otherwise such a node is one of the f faults, unless the operator runs `node fence`.

## Cost

- A small write to memory for each vote, and one file in `/dev/shm` for each orderer ([B513](B513-a-copy-at-another-path.md)) until the next reboot. The systemd unit no longer has `RemoveIPC`.
- If the folders of 21 or more orderers are put back from a copy, a whole local network for one, ordering now halts, and does not go on from the old state.

## Tests

`OldDiskTest.oneOrdererOnASnapshotOfItsWholeMachineBesideAThirdOfLiarsForksNothing` is expected to fail. Its control, with a forced fence,
passes. `spec/check machine-snapshot` prints the shortest such run. `VoteMarkFileTest.markThatWasRestoredWhileTheMachineRanIsOld` has the part that is fixed.

## Attempts to break it

A second reader found the two runs sound for any rule that uses only the orderers, and asked about the other layers. An orderer could have 9 of the 13 executors store each stamp before
its vote leaves. That was not built: ordering would stop whenever 5 executors were down, and its safety would rest on executors' disks, which may all be wiped.

A third reader found a false loss, [B285](B285-moved-mark-seems-old.md), and agreed with the two runs and with undoing the abstention. Another user could take the note's name first after a reboot, which was [B360](B360-another-user-takes-a-note.md).
