# B3218: a draft that was dated days ahead could not be called off

Found by independent testing of the ledger's rules, by a model.

## How it showed

A draft that opened in two days told its signer that any party could call it off. `trade cancel` got `bad-ticket` until 24 hours before the deadline.

## Cause

A ticket's use keeps a place in the register until its deadline, so the rules refused any use more than a day before that.

## Fix

From version 4 on, a transaction with nothing but the ticket may come at any time before the deadline. Such a use can keep its place for years. So without the member's signature it is taken only while a quarter of the member's places are not in use, which leaves customers room for the day's drafts.

If a draft's proofs are of version 3, its words say from when it can be called off.

## Options that lost

Refusing such drafts would end trades that are arranged on Friday for Monday. A longer limit only moves the case.

## Cost

A rule of version 4. A member's customers can keep a quarter of its places for good, as they can half of its holds. After that only the member can call off a draft of theirs more than a day ahead.

## Tests

`TicketRulesTest` has three new cases, which run on the second model too. Its `aDeadlineIsAtMostADayAhead` used call-offs, and now uses payments. `SignersWordsTest.aPartyCanCallADraftOffAtOnceIfItIsToldSo` checks the words at version 3.
