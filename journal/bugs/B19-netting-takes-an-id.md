# B19: a netting could take the id of somebody's trade

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

The exchange gave a fair netting the origin and id of a customer's pending trade. The bank's key governed that customer too, `netting sign` signed, and the trade got `refused:conflict`.

## Cause

`netting sign` compared only the operations, and no reader of a draft looked at its origin.

## Fix

A draft is refused unless its origin is one of its parties, which covers `trade sign` and `/v1/drafts/sign` too. That origin is a bank's own account,
which can have trades pending as well. So a netting's id is now made from a hash of its time and its operations, and `netting sign` works it out again.

## Cost

A netting must come from `netting draft`, or `trade renew` of one. One that was written by hand with `trade draft` can be signed only with `trade sign`.

## Tests

`InterbankIT.aNettingCannotTakeTheIdOfACustomersTradeOrOfABanksOwn` and `aDraftIsNotSignedUnderTheOriginOfAnAccountThatHasNoPartInIt`.

## Attempts to break it

A netting that missed its window can be renewed and signed: `InterbankIT.aNettingThatMissedItsWindowIsRenewedUnderAnIdThatTheBanksSign`.
By reading, a drafter can still put a party's pending id on a draft that is signed with `trade sign --yes`. But that option signs any payment that the drafter writes, too.
