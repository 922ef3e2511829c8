# B60: liars alone stretched the view's deadline

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Two lying leaders proposed a batch and then an empty block, and showed the first block's finalization to the next leader alone. It had nothing to order and waited, while its voters
expected a block and gave up. That was the slow turn of an (f + 1)th leader, and the deadline rose.

## Cause

The rule took a slow turn for the fault of its own leader. But a liar can also spoil the turn that follows its own. The private finalization is one way. Keeping its block from the
next leader, who must then fetch it, is another, and works on a busy ledger too. And a turn counted as slow from four fifths of the deadline, which messages within the delay bound can take.

## Fix

- A turn that misses the deadline in genesis has two suspects: its leader, and the leader of the block that it had to build on. The deadline stretches only when the last two laps hold more
  than f failed turns that share no suspect (`FailedTurns`). One of those then had only honest suspects, however the liars spoiled the others.
- A leader with nothing to propose shows its highest finalization to all, unless it has seen every orderer vote for it, or for the parent of an empty block. A voter counts an idle second from when it saw the notarization,
  and no longer from when it had expected the block. So a spoiled turn on a quiet ledger does not cost a second.

## Cost

On a network that is slow but still notarizes its blocks, the deadline stretches after about 2f + 1 turns in place of f + 1. It does not stretch for turns that are just inside it.
On an idle ledger with an orderer down, each leader sends every peer up to two certificates. No format changed.

## Tests

`QuietLedgerDeadlineTest` failed before the fix. `ViewDeadlineTest.liarsThatAlsoSpoilTheNextLeadersTurnDoNotStretchIt` withholds the block, on a quiet ledger and on a busy one,
and fails with the planted bug `spoiled-turns-stretch-the-deadline`.

A private finalization of one empty block is not shown. It can still fail the next view, if an uncertified batch expires in just that block, but it cannot stretch the deadline.
The count assumes that one lying block spoils one honest turn. That proved false.

## Attempts to break it

One succeeded: a liar that proposes late, and keeps its block from several leaders, spoils more than one honest turn. That is [B308](B308-liars-spoil-two-turns.md), which is fixed. Private finalizations were not tried again.
