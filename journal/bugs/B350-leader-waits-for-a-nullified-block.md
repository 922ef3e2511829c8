# B350: a leader waited for a block that it did not have to extend

Found by a developer, while fixing another bug.

## How it showed

While [B308](B308-liars-spoil-two-turns.md) was being fixed. Four liars among 13 kept their late blocks from the next four honest leaders, and 25 views in a row passed without a finalization.

## Cause

A leader built only on the highest notarized block, and fetched that first, even if its view had also been nullified. Liars can notarize such a block with f + 1 honest votes and their own,
and show the notarization to a leader that lacks the block, just as its turn begins.

## Fix

A leader that lacks the highest notarized block builds on the highest that it holds, if every view since then is nullified (`BlockTree.heldBelowTip`). Voters have always allowed such a parent, and so does the model in `spec/simplex.pml`.

## Cost

A late block is sometimes passed over where it used to be extended, and its batches are then proposed again. No format and no rule for voters changed.

## Tests

`PrivateNotarizationTest` fails with the planted bug `leader-waits-for-a-nullified-block`, which is the old rule. In the twelve runs of B308's sweep that had 13 orderers, the longest run without a finalization was then 7 views.

## Attempts to break it

By reading only. `heldBelowTip` stops at the first view that is not nullified, and never goes below the highest finalization. So its parent meets the rule in `BlockTree.under`,
which did not change, and which each voter applies for itself. A mistake here could cost a turn, but not safety.
