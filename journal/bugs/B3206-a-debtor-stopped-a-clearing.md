# B3206: a debtor stopped the whole clearing

Found by independent testing of the manual's warnings on real processes, by a model. It broke P120.

## How it showed

After the exchange had drafted, a buyer's member froze or closed the account that was to get the wheat. The clearing was refused, and no seller was paid. A new draft passed its check, and was refused too.

## Cause

The rules demanded of each creditor what a transfer demands of its payee, and in a trade every debtor is a creditor in the other asset. `clearing draft` looked at no account's standing.

## Fix

In version 4 the house gets the position of a creditor that cannot be paid, for any reason, in an entry that names the creditor. `trade submit` and `trade status` list those entries.
`clearing draft` lists such creditors, frozen debtors and stopped houses. It writes no draft if the ledger would refuse it, which under version 3 includes those creditors. The gateway's check of a bulk lets a closed creditor pass under version 4.

| Option | Why it lost |
|---|---|
| Pay into the frozen account | P29 says that a frozen account is not paid, and a closed one needs another rule anyway |
| Refuse to freeze or close an account whose member has holds for a house | The ledger cannot know which accounts a day will pay, and a freeze must never wait |
| Only find them in the draft | The debtor acts after the draft |
| Write no draft under version 4 either | A debtor that freezes early would still cost a round |

## Cost

It changes results, so it needs version 4. A settled clearing no longer proves that each creditor was paid: a payee's receipt does. A program that relied on the refusal must read the house's entries.

Two ways to stop a clearing remain, and neither is open to another member's debtor as such:

- An issuer can freeze a debtor or a house, as P103 promises, or issue so much to the house that it overflows. That holds also if the issuer trades.
- Customers of the house's own member can use up the half of its places for tickets that is theirs, with 13 accounts at the standard limits. A draft without `--until` needs no place. That is [B3321](B3321-full-tickets-stop-a-clearing.md).

## Tests

`ClearingRulesTest`, which now runs under both versions: `aCreditorThatCannotBePaidStopsNobodyFromVersion4On`, `aFullCreditorGetsItsHoldBackAndTheHouseKeepsTheRest` and `noHouseKeepsMoreThanAnAccountCanHold`.
`TradePropertiesTest` compares both versions with the model. `SecondVersionIT` drafts with a frozen creditor before and after the activation. `ClearingIT` now gets its refusal from a frozen house.
`ClearingDaysIT.aClosedCreditorStopsNoBulkOfTheGateway` covers the bulk. Only the tests of the rules were run without the fix, and they failed.
