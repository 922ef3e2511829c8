# B40. Restoring more than a third of the orderers halted ordering for ever (open from two thirds on)

## How it showed

Three of seven orderers were restored from backups two seconds old, and nobody lied. Each said that it needed answers from one more orderer that had
lost nothing, for ever. The manual called backups the last resort of such a layer.

## Cause

A fence needs n−f intact peers, and lies two views above the highest certificate, where only a quorum without the fenced nodes can go.
No node can safely do with less by itself: the lost nodes and f liars may have made a certificate that no honest survivor saw.

## Fix

The operators can now vouch that nobody lies, by a joint recovery. All of them stop their orderers, and exchange reports (`node report`). A report
says whether the disk is whole, by [its vote mark](B7-old-disk-fork.md), and the highest view of which it holds a certificate. With all n reports, `node recover`
fences each orderer that is not whole through H, the highest of those views. It refuses unless more than f are whole, and also if n−f are.

1. Every quorum has a whole orderer in it. That one stored a block's notarization before it voted to finalize it. So no view above H was finalized,
   and no transfer was saved there.
2. Through H, the orderers that lost data sign nothing more, and the others remember their votes. So whatever was decided there stands.
3. Above H, the forgotten votes are in no stored certificate, and left every memory when the orderers stopped. Voting anew there contradicts nothing that exists.
4. A whole orderer voted for every notarized block, and so holds it and the certificates that lead to it. The next leader can therefore build on the last one.

A liar can break step 1 with a false report, and step 3 by keeping the forgotten votes. So this never happens unless the operators ask for it.

**What stays open.** If n−f disks are lost, those orderers alone may have finalized a block, and a client may hold its receipt, while the other f were cut off.
The disks that are left, and the backups, are then the same as if that block had never been proposed. Going on from them would put another block at its height.
So no recovery from the orderers' data can promise to keep every saved transfer, and the command refuses. A recovery that takes the last blocks from the
other layers was not attempted.

## Cost

Two commands, and nothing while the ledger runs. The recovery needs every orderer's operator, and trusts them all.

## Tests

- `RestoreFromBackupsTest` has the original case, with the operators' step added. It first checks that nothing goes on by itself. Its sweep loses up to 2f disks
  at random moments on a rough network, twice in each run, with the fewest survivors in the quorum.
- `CeremonyIT` restores two of four real orderers, recovers with the commands, and then settles a transfer and passes the audit.
- `RestoreFromBackupsTest.orderingGoesOnOnceTwoThirdsOfTheDisksAreRestored` is expected to fail.
- So is `orderingGoesOnOnceTwoThirdsOfTheVoteMarksAreLost`, where the data is whole. Without its mark such a disk looks just like a backup, so a recovery that accepted it would accept the case above too.
  The operators would have to vouch that no disk was restored, and no command lets them.

## Attempts to break it

A second reader found the four steps sound, and two holes in the procedure around them, which tests showed and which are fixed: [a report could be used again](B110-report-used-twice.md), and
[an orderer passed for whole after an abandoned recovery](B111-recovered-passed-for-whole.md). The rest was by reading:

- A report of another network is refused. Another orderer's stale report is caught only by the operators' comparing their views.
- Votes go only to orderers, and are kept only in memory. What other nodes keep of a certificate above H is its view, which ordering reaches again.
- The checkers forget only votes and certificates above H, and fail if a block was final there. They still judge every vote of a whole orderer.
