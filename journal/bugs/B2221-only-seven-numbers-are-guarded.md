# B2221: only seven new accounts' numbers of one request are guarded

**Open.** It is what the fix of [B2045](B2045-openings-with-own-ids.md) left, and was noted during that work, by a model.

## How it showed

A request with its own id opened eight accounts, and its claim had seven guards. If another replica takes the eighth number first, the request gets `already-exists` for a number that its caller never chose, and its id is used up.

## Cause

A claim holds eight keys, of which one is the request's. `OperationsRequest` leaves out the guards that do not fit.

## What is left to try

No fix has been tried. One guard could stand for an aligned range of a member's numbers, which would leave gaps. Room for more guards would change the format of a claim.

## Test

`UnpaidAnswersIT.everyNumberThatTheGatewayChoosesIsGuarded` is expected to fail with eight openings. Seven are the control. It counts the guards and does not run the race, which depends on timing, so a fix by ranges needs another test.
