# B505: a file that took two routes of one owner could never be paid

Found by a tester of the clients and connectors, on real processes.

## How it showed

A bank offered two routes under one key, with a token for each, as the manual shows. Each route alone paid. A file with a row for each ended with 3, "this token is not for account 2157", at every try. That broke P42.

## Cause

Bodies with the same signers shared a signature, and the whole group was sent to the first body's route, with its token.

## Fix

Bodies share a signature only if they take the same route too.

## Cost

One more signature and request for each further route.

## Tests

`InterbankIT.oneFileTakesTwoRoutesThatHaveOneKeyAndATokenEach`.
It failed without the fix, and a second tester's attempts on real processes held.
