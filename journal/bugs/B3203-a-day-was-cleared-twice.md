# B3203: the same day's file was cleared twice

Found by independent testing of the manual's warnings on real processes, by a model.

## How it showed

The exchange cleared a day, and the members placed their next holds. The same three commands then ran again with the same file and reference. All exited with 0, and the seller had 6,250.00 for a trade of 3,125.00.

## Cause

Only the holds kept a clearing from settling twice, and a new draft takes new holds. Nothing on the ledger named the day.

## Fix

`clearing draft` and `trade renew` note each draft under the day's payment keys before they write it, and first judge the day's earlier drafts.
[The design](../clearing.md#remembering-a-day) has the argument and the options that lost. It works under versions 3 and 4.

## Cost

- A draft now reads the member's log of runs and writes a note for each house and one for its positions. So it needs the member's key, and storage and ordering must be up.
- On a 4/4/4 network and four shared cores, a draft of 2 positions took 1.5 to 1.9 s, and one of 1,000 took 3.2 to 3.7 s, in three runs each. The earlier code was run only without its class cache, so the added time was not measured by itself.
- An exchange that used one reference for every day must vary it.
- The keys are the drafting member's. A day that 0.5.0 or another member drafted is not known, and nor is a `clear` that a program or `trade draft` wrote from explicit holds. A program names its day by the `Idempotency-Key` of `/v1/operations`.

## Tests

`ClearingDaysIT`: `aDaySettlesOnceWhateverIsLostOrChanged`, `twoDraftsOfADayNeverBothSettle`, `aRenewedDraftIsOfItsDayAndOneThatLapsedIsNot` and `ofDraftsThatAreMadeAtOnceFromOtherHoldsOneIsWritten`.
