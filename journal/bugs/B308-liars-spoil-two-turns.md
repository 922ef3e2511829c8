# B308: liars still stretch the view's deadline, by spoiling two honest turns each

This bug is open. It is what remains of [B60](B60-liars-stretch-the-deadline.md).

## How it showed

On a busy ledger of 7 or 13 orderers, f liars proposed 100 to 145 ms late, and kept each block from the next f honest leaders. Honest messages took 30 or 40 ms, which is within the bound of 50.
In 12 of 16 runs the deadline rose from 150 ms to between 375 and 550 ms.

## Cause

`FailedTurns` assumes that a liar spoils only its own turn and the next, and that it is seen to have made the block on which the next builds. Neither holds.

- A late block's view is both nullified and notarized. An orderer that was not sent the block leaves the view by the nullification, and learns of the block only from the next proposal.
  It fetches the certificate and then the block, and is still fetching when its own turn begins. That turn's two suspects are both honest.
- A turn that ends in a nullification at its deadline clears the last proposer. If its block is notarized late, the next leader must fetch it, and is then the only suspect.

## Fix

One attempt failed, and was undone. A leader showed everybody the notarization of a parent whose view was also nullified, and a late notarization made its leader a suspect.
The deadline was then stretched for less of the time in most runs with messages of 40 ms, but it still rose in 12 of the 16. A third suspect for each turn is no cure, because 3f + 1 orderers do not make f + 1 such groups.

## Cost

Each faulty leader's turn can take up to the stretched deadline, so the bound on the wait does not hold against this attack. Safety does not depend on the deadline.

## Tests

`ViewDeadlineTest.liarsThatKeepTheirBlocksFromSeveralLeadersDoNotStretchIt` is expected to fail. In its control the liars are as late, and withhold nothing.
