# B308: liars still stretched the view's deadline, by spoiling two honest turns each

Found by a reviewer who was trying to break an earlier fix.

This is what remained of [B60](B60-liars-stretch-the-deadline.md).

## How it showed

On a busy ledger of 7 or 13 orderers, f liars proposed 100 to 145 ms late, and kept each block from the next f honest leaders. Honest messages took 30 or 40 ms, which is within the bound of 50.
In 12 of 16 runs the deadline rose from 150 ms to between 375 and 550 ms.

## Cause

`FailedTurns` assumed that a liar spoils only its own turn and the next, and that it is seen to have made the block on which the next builds. Neither holds.

- A late block's view is both nullified and notarized. An orderer that was not sent the block leaves the view by the nullification, and learns of the block only from the next proposal.
  It fetches the certificate and then the block, and is still fetching when its own turn begins. That turn's two suspects are both honest.
- A turn that ends in a nullification at its deadline clears the last proposer. If its block is notarized late, the next leader must fetch it, and is then the only suspect.

## Fix

Failed turns no longer prove that the network is slow. They only make an orderer measure it, by timing an echo from each peer (`DelayProbe`). An echo waits for no third party, so a liar can make
only itself late, and the deadline may stretch once more than f peers are. For a cause that no echo shows, it may also stretch when two laps, and at least 32 turns, have finalized nothing (`StretchGrounds`).
[The bound on the wait](../../docs/bounded-wait.md#the-deadline) has the whole rule. [B350](B350-leader-waits-for-a-nullified-block.md) removes the way in which liars came closest to such a stall.

An earlier attempt failed, and was undone. It blamed the leader of a late notarization as well, and the deadline still rose in 12 of the 16 runs.

## Cost

Orderers have two new messages, `EchoRequest` and `Echo`. They are sent only while more than f turns have failed in two laps: at most one to each peer in a view, and one in a lap to a peer that is late.
A slow network stretches the deadline a view or two later than before.

Slowness that echoes do not show to more than f peers no longer stretches the deadline while some views are finalized. A few slow orderers whose votes liars make necessary are an example. Slow checks of signatures were another, until [B430](B430-slow-checks-did-not-stretch-the-deadline.md).
If such a cause stops the chain, it does so for two laps, which is about 10 s among 31, and again after every 32 laps. After such a stall liars can keep the deadline stretched for those 32 laps.

Liars could still spoil an honest turn or two after their own, until [B351](B351-voters-fetch-a-liars-block.md) was fixed.

## Tests

`ViewDeadlineTest.liarsThatKeepTheirBlocksFromSeveralLeadersDoNotStretchIt` failed before the fix. It passes with the echoes alone, and its attack stretched nothing with 60 other seeds.
`MeasuredDelayTest` has a stronger attack, whose liars also abstain and lie in their echoes, and fails with the planted bug `deadline-stretched-unmeasured`. It also covers slow disks, slow links between other orderers, and the stall.

In 48 runs of 30 s, with 7 to 13 orderers and honest links of 30 or 36 ms, liars in random seats proposed late, withheld their blocks and abstained. The deadline never rose, and the longest run without a finalization was 11 views.
With links of 40 or 44 ms, a vote and its sync can take more than the 50 ms of the delay bound. The deadline did rise in some such runs, when the liars also sent no echoes.

The ordeal `slow_network` passed on real processes, with four nodes in each layer, and so did 200 chaos runs.

## Attempts to break it

Slow workers broke it: that is [B430](B430-slow-checks-did-not-stretch-the-deadline.md). The two planted bugs that the fix changed are both caught. The rest was judged by reading.

- A flood of `EchoRequest` earns one small answer each, only while the link has room, and only orderers may send it.
- No number in an `Echo` is added to anything, so none overflows. Each can only make its own sender count as late, or as on time.
- To reach the rule for a stall, liars must spoil every honest turn of two laps. B351 let each spoil two, which comes close. With that fixed, no batch waited a second in any run of its sweep.
