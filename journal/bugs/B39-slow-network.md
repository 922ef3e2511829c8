# B39: nothing was saved once messages took two seconds

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

`SECURITY.md` asks only that messages take less than four seconds. At 2.1 s the chain stayed at its height for good, and every orderer said `ready`.

## Cause

- A view needs up to three messages, and its deadline was capped at 4 s. Every orderer voted to nullify before it could vote to finalize.
- Readiness asked only whether views changed, and they did.
- A batch was dated by the last block that its disperser knew, and holders took none dated more than 5 s after theirs. At four seconds a message, a block is
  16 s old at a holder and 24 s old at a client, so a batch had little or nothing of its 30 s left. This was found by reading.

## Fix

- The deadline follows measured turns up to 15 s. A view that is only nullified measures nothing, so such views still stretch it to no more than 4 s. A block that
  is merely slow is notarized late, and that time now counts too. Times of a second or more fade slowly: with delays scattered up to 4 s, a deadline that followed each quick turn left a dozen views in a row without a finalization.
- An orderer is not `ready` once it has been more than 2f + 1 views beyond its last finalization for 5 s. Its limits grow with the deadline, so it stays `ready` on a slow network that works.
- After two blocks in a row that each took over 3 s, a holder accepts cut times up to a batch lifetime ahead (`CutHorizon`). The horizon follows from the chain alone, never falls,
  and is stored with the followed block, so the wait after a start still covers all that the node may have signed.
- While blocks are that slow, dispersers and clients date batches by the wall clock, within what the chain allows.

The links' own timeouts were too short as well. TCP now has 10 s to connect, where it had 2, and the keep-alive probes begin after 1 s, so that one is answered within the 10 s that end a link.
No test in the suite has this. By hand, with every packet delayed by 4 s, a node's link came up in 20 s and a member's in 28 s, and both survived an idle minute.

## Cost

A storage node has one new record on its disk. One that starts during or just after slow blocks waits up to 60 s of ledger time to be `ready`, in place of 35, and an unordered piece can then stay as long.
Lying leaders can cause that by misdating their blocks. A stalled orderer whose deadline had stretched stops saying `ready` later by twice the stretch, which is at most 30 s. On a slow network a client needs a wall clock that is roughly right.

## Tests

`SlowNetworkTest` failed at 2.1 and 3.9 s before the fix. It now also saves and reads with one node of each layer down, at 3.99 s and at random delays up to that. At 3.99 s a transfer took 31 to 84 s.
`ViewDeadlineTest.orderersAreNotReadyWhileViewsPassAndNoneIsFinalized` covers readiness, and `OldPromisesTest.afterSlowBlocksItSignsFurtherAheadAndWaitsLongerAfterARestore` the horizon.
Twelve further simulated runs saved five transfers each, with up to 31 orderers of which ten were dead or never proposed. Nine of them restarted or wiped a node of each layer on the slow network, and all became `ready`.

## Attempts to break it

The ordeal `slow_network` passed on real processes, in one run with four nodes in each layer and messages of 2.6 s.

The wait after a start still holds, by reading. The horizon is a function of the chain that never falls, whoever dates the blocks. It is written in the same batch as the followed block, and reset with it by a rewind.
So a copy of the disk without that record is from before any slow block, and following the chain from there finds it again. A batch is still ordered only between its cut and its expiry, at most a lifetime apart,
and a piece is still deleted only when the chain has passed that expiry. So neither deduplication nor retention depends on the horizon.

In the simulator, at 3.99 s, reads and statements of a busy ledger were answered with all nodes up. Three things failed: [proofs of void batches](B305-void-proofs-on-a-slow-network.md) and [snapshots](B306-no-snapshot-on-a-slow-network.md),
and [reads with a third of storage down](B307-seals-too-old-on-a-slow-network.md). All three are fixed, and so is [a heavy lane](B382-heavy-lane-on-a-slow-network.md), but [several](B452-heavy-lanes-on-a-slow-network.md) can still stop reads.
