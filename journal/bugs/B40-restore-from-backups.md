# B40. Restoring more than a third of the orderers halted ordering for ever

Found by the reviewers who listed the bugs of `c6cf5506`.

**Fixed by [recovery from the executors' logs](../recovery-from-logs.md).** Executors sync each block before any of them attests it, so no orderer's disk is needed, and their restarts no longer matter.
`RestoreFromBackupsTest.orderingGoesOnOnceEveryCopyOfAFinalBlockIsLost` passes, and so do `AllOrderersWipedTest` and `OrderingFailuresIT`. Steps 5 to 7 below, and `--never-restored`, are gone.

The rest of this page describes the state before that.

## How it showed

Three of seven orderers were restored from backups two seconds old, and nobody lied. Each said that it needed answers from one more orderer that had
lost nothing, for ever. The manual called backups the last resort of such a layer.

## Cause

A fence needs n−f intact peers, and lies two views above the highest certificate, where only a quorum without the fenced nodes can go.
No node can safely do with less by itself: the lost nodes and f liars may have made a certificate that no honest survivor saw.

## Fix

The operators can now vouch that nobody lies, by a joint recovery. All of them stop their orderers, and exchange reports (`node report`). A report
says whether the disk is whole, by [its vote mark](B7-old-disk-fork.md), and the highest view of which it holds a certificate. With all n reports, `node recover`
fences each orderer that is not whole through H, the highest of those views. It refuses if n−f are whole, and needs a survey unless more than f are.

1. Every quorum has a whole orderer in it. That one stored a block's notarization before it voted to finalize it. So no view above H was finalized,
   and no transfer was saved there.
2. Through H, the orderers that lost data sign nothing more, and the others remember their votes. So whatever was decided there stands.
3. Above H, the forgotten votes are in no stored certificate, and left every memory when the orderers stopped. Voting anew there contradicts nothing that exists.
4. A whole orderer voted for every notarized block, and so holds it and the certificates that lead to it. The next leader can therefore build on the last one.

A liar can break step 1 with a false report, and step 3 by keeping the forgotten votes. So this never happens unless the operators ask for it.

**From two thirds on.** If n−f disks are lost, those orderers alone may have finalized a block, so steps 1 and 4 fail. `node survey` then asks every storage node and executor
for the last block that it saw final. A node answers only while it has no link to an orderer and nothing unchecked. `FinalitySurvey` allows the recovery if all of these hold:

5. One disk holds an unbroken chain up to the highest notarization on any disk, and the nullifications from there to H. That takes the place of step 4.
6. That chain has the block that each node named. Step 2 does not make them stand: one that was final only through a lost descendant may have a nullified view, which a leader can pass over.
   So every orderer, even a whole one, is fenced through H, and deletes its votes above H and the nullification of the chain's last view. Every later block then [extends that chain](B510-named-block-passed-over.md).
7. A transfer is saved only under a seal, which five executors sign after they have followed its block. They sign before they write, so a restart can make them forget. But one that has since
   [covered its start](B2-wiped-holder-trusts-its-clock.md) has seen every block that was final before. If nine of the 13 say so, one of them has named a block at or above every saved one.

A block above H may have been final among the lost orderers. No node that is left has seen it and nothing was saved in it, so another takes its height.

**A lost notarized block.** Step 5 fails if a disk holds the notarization of a block that no disk holds. H is then the highest view whose notarized block one disk holds with its ancestors.
Every orderer deletes its votes and certificates above H, and is fenced through H, as if all had lost them. Steps 6 and 7 must hold for that chain, with the executors' word and not the operators', and no disk may know a final block above H.
A try that is abandoned halfway has deleted only what the survey showed to have had no effect, and leaves no changed orderer whole. The next report [cancels it](B550-abandoned-recovery-left-a-quorum-armed.md).

**Lost marks.** A reboot can empty the marks' folders and restart the executors together, so that step 7 fails with all data whole. `node report --never-restored` lets an operator vouch for such a disk, which then counts
in step 1, in place of step 7. It is refused if the data records a loss or a mark contradicts it. It lasts for one report, the orderer is still fenced through H, and steps 5 and 6 still apply.

**What stays open.** Each case needs n−f lost disks.

- A node has seen a final block that no orderer holds. Taking it from the other layers was looked at, and they do not have it: a storage node keeps the last header, and an executor the block's hash and results.
  The hash covers the availability certificate, so the block cannot be made again. Another block at its height would contradict the receipts, and without it nobody can replay the ledger.
  Keeping the chain in a second layer would narrow this, for 11 GB a day on each node, and was not built.
- Five executors have restarted since the halt, and too few orderers can be vouched for. The five may have sealed a block that only the lost orderers held. Every disk and memory is then as if
  it had never been proposed, while a client has its receipt. A sync before each attestation would narrow this to five lost executors' disks, and was not built.

## Cost

Three commands, one pair of monitoring messages, and nothing while the ledger runs. The recovery needs every orderer's operator, and trusts them all. A survey also needs every storage node and executor to answer, and trusts them and
the member that asks. Reports have seven more fields.

## Tests

- `RestoreFromBackupsTest` has the original case, with the operators' step added. It first checks that nothing goes on by itself. Its sweep loses up to 2f disks
  at random moments on a rough network, twice in each run, with the fewest survivors in the quorum.
- Its two cases with five of seven disks or marks lost were expected to fail, and pass with the survey. A second sweep loses two thirds or more, and must be refused if the others were cut off. A third cuts the power and loses every mark. They ran on 1,200 and 500 seeds, and lost no final block.
- `RestoredOrderersTest` surveys real storage nodes and executors. In one case only the client still knows of a saved block, and the recovery is refused.
- `CeremonyIT` restores two of four real orderers and recovers with the commands. It does so again with a third one's mark lost, after a survey, and then settles a transfer and passes the audit.
- `RestoreFromBackupsTest.orderingGoesOnOnceEveryCopyOfAFinalBlockIsLost` is expected to fail, and so is `orderingGoesOnOnceTwoThirdsOfTheDisksAreRestoredAndTheExecutorsHaveRestarted`.
- Its twin for a notarized block was expected to fail, and passes. Going back is refused if the executors have restarted or a follower saw the block final, and can be begun again.

## Attempts to break it

A second reader found the first four steps sound, and two holes in the procedure around them, which tests showed and which are fixed: [a report could be used again](B110-report-used-twice.md), and
[an orderer passed for whole after an abandoned recovery](B111-recovered-passed-for-whole.md). The rest was by reading:

- A report of another network is refused. Another orderer's stale report is caught only by the operators' comparing their views.
- Votes go only to orderers, and are kept only in memory. What other nodes keep of a certificate above H is its view, which ordering reaches again.
- The checkers forget only votes and certificates above H, and fail if a block was final there. Without a survey they still judge every vote of a whole orderer.

A third reader attacked the survey. Tests showed three holes: [recovered orderers named an old tip](B420-recovered-orderers-name-an-old-tip.md), [a disk from before the recovery served a rival block](B422-disk-from-before-a-recovery.md), and
[a resumed executor passes for caught up](B421-resumed-executor-in-a-survey.md), which is open. With going back, all three sweeps passed on 400 seeds. The rest was by reading:

- A survey file fits only the same reports. While those still describe the disks, a node can learn only of blocks that they cover, so an older survey for them is as good as a new one.
- `LastFinalRequest` costs a look at the links while any orderer is linked, and otherwise one hash and one read.
- A member that saw a final block without a seal has no receipt for it, and nodes take blocks only from orderers. Its `audit` may have replayed a block that is later given up.
- An abandoned recovery deletes the record of a loss, so the command no longer refused an untrue `--never-restored` for that disk. That is [fixed](B590-vouching-after-an-abandoned-recovery.md).
- Both open cases hold for what the nodes keep today. Neither is a proof against keeping more, as their last sentences say.

A tester on real processes then showed that step 6 was wrong as first written: [a named block could be passed over](B510-named-block-passed-over.md). Two more holes came from the same tester:
[a bridged finalization was not named](B525-bridged-finalization-forgotten.md), and [an interrupted command refused good data](B526-interrupted-recover.md).
