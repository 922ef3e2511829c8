# B3373: a day was cleared twice after another member renewed its draft

Found by independent testing of the fixes to clearing, by a model.

## How it showed

The exchange called a draft off, and the seller's member renewed its copy. The exchange signed that, drafted the day again, and signed that too. The seller got 6,250.00 for a trade of 3,125.00.

## Cause

`trade renew` noted the new draft in the renewer's log, which the exchange never reads.

## Fix

`trade renew` refuses a draft that has only clearings, unless the member's log has the old draft or the member has all the houses. The second case is for drafts that nobody noted, such as those of release 0.5.

A reference with a trailing space also named another day. A day's name now leaves out spaces at the ends, takes a run of spaces for one, and is in Unicode's form NFKC. The transaction keeps the reference as it was given.

## Options that lost

One member cannot write to another's log. Refusing every draft without a note would keep an exchange from renewing one of release 0.5.

## Cost

A member that is neither the drafter nor the houses' can no longer renew a clearing. The notes are still one member's: if an exchange drafts as one member and renews as the houses' member, the first does not learn of it. Nor does it learn of a renewal by release 0.5, unless that settles with the reference and the noted hold.

The tester's script expects the seller's `trade renew` to succeed, so it now stops there with 2.

## Tests

`ClearingRivalsIT`: `aMemberThatDidNotDraftTheDayDoesNotRenewIt` and `aSpaceInTheReferenceMakesNoOtherDay`. Both fail without the fix.
