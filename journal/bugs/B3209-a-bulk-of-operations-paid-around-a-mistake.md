# B3209: a bulk of operations with a closed or unknown payee paid its other rows

Fixed. Found by independent testing of the rules and of the connectors, by a model. It broke P54, and is [B2703](B2703-a-bulk-with-an-unknown-payee-was-paid.md) by another route.

## How it showed

A bulk whose second transaction paid a closed account, or cleared to an unknown one, got 200. Its first row was paid, and the mended bulk got `key-reused`.

## Cause

Only bulks of transfers looked at an account's status. A bulk of operations relied on the checks of a draft, which read neither statuses nor a clearing's positions.

## Fix

`BulkCheck` judges both kinds of bulk until they have begun. It has a case for every operation, and no default. Besides closed and unknown accounts, it finds a hold that has ended, an account or asset that exists already or is made twice,
a position of another asset or with another's hold, and a return of more than was paid. Putting this among a draft's checks lost, because a draft's proofs may be old.

## Cost

A bulk now reads the accounts and holds of its clearings' positions, and is charged memory for them. A program that relied on `refused:already-exists` or `refused:hold-spent` for one row now gets an error for the whole bulk.

## Test

`PaymentGateIT.noBulkBeginsWithAMistake`.
