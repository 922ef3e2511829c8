# B404: lying leaders could have a run of nullified views read from disk again and again

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Over a run of 5,000 nullified views, twenty pairs of proposals named a near parent and a deep one in turn. A voter read its disk 89,000 times, on its main thread.

## Cause

[B80's fix](B80-memory-for-each-view.md) remembers one run, and the short stretch above a near parent displaced the long one.

## Fix

A walk that has become long goes on to the end of the run, so it extends what is remembered.

## Cost

The first long walk reads the whole run, even for a near parent.

## Tests

`NullifiedRunTest.leadersThatNameANearParentAndADeepOneInTurnHaveTheRunReadOnce` failed before the fix. Its other case compares a thousand random walks with the truth.

## Attempts to break it

By reading only: the longer walk ends at the first view that is not nullified, and its answer is still cut off at the parent. Nothing was found.
