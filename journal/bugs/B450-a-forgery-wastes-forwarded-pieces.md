# B450: one forged piece wasted the true ones that were forwarded with it

Found by a reviewer who was trying to break an earlier fix.

## How it showed

It was found by trying to break [B307](B307-seals-too-old-on-a-slow-network.md). Messages took 3.99 s. Four of twelve storage nodes took turns to forward forgeries, which came first, and the true pieces came together.
A read of the busy ledger got no answer in 30 s.

## Cause

An executor threw away the true pieces of a check that failed, and those that arrived during it. It fetched them once the block was final, and that round trip made the seal too old.
A forger is ignored for 30 s, but a few that take turns spoil a batch of every block.

## Fix

Forwarded pieces are kept until their batch has a verdict. A failed check removes only the liars' pieces, so each needs a new forgery, as before.
When the block comes, the pieces at hand are checked only until there are enough, and not all 60.

## Cost

Pieces stay in their holder's quota while their batch is checked. A forgery that was not needed any more may go unnoticed. No message changes.

## Tests

`SlowSealsTest.aThirdOfStorageThatForwardsForgeriesInTurnDoesNotStopReads`, which fails without the fix.

## Attempts to break it

On real processes, a tester then tried up to three holders that forged their pieces. It held.
