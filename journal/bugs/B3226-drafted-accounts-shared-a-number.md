# B3226: accounts that waited for an issuer's consent all got the same number

Found by independent testing of the guides as a new user, by a model.

## How it showed

Two drafts of `account open` both named account 90, and the second was refused. `trade renew` kept the number. Of six plain openings at once, four were refused.

## Cause

Each took the ledger's next number, which counts no opening that is on its way.

## Fix

A draft draws its number from the member's next 2²⁰, in `account open --draft`, `trade draft` and `/v1/drafts`. A folder's plain openings take turns under a lock. `renew` refuses a number that has been taken, and says so.

## Options that lost

A list of numbers in the folder would be unknown to the member's gateways and other folders. A reservation under a payment key would make drafting send a transaction.

## Cost

A member's numbers jump by half a million steps, on average, when a drafted account opens. Among 100 waiting drafts, two share a number about once in 200 times, and the ledger then refuses the second. Plain openings from different folders can still race, and the loser is refused.

## Tests

`OperationJsonTest` has two cases, and `SettlementIT.openingsThatWaitOrRaceAllGetNumbersOfTheirOwn` runs the commands.
