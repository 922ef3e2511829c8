# B3398: a debtor can stop a day whose transaction also has a transfer

**Open.** Found by independent testing of the fix of [B3371](B3371-a-clearing-leg-took-the-goods.md), by a model, on real processes. It breaks P120, and is what remains of [B3206](B3206-a-debtor-stopped-a-clearing.md).

## How it shows

A program sent two clearings and one transfer of the exchange's own to `/v1/operations`. The buyer had frozen the account on which it was owed wheat, and the whole day was refused as `account-frozen`. Without the transfer it settled.

## Cause

The house gets an unpayable creditor's position only in a transaction that has nothing but clearings. That keeps a trade whole, but does not tell a trade from a house's own rebate.
Since [B3392](B3392-two-clearings-took-the-wheat.md), the same holds for an exchange whose houses have different keys.

## Options

None was built. The likeliest is to decide by who signs: pass over a creditor if the houses' keys alone have signed, since then nobody else has delivered anything in that transaction. B3392 shows a trap in that.
That changes version 4 in the ledger and its model, the gateway's check of bulks, and a signer's words in both clients.

## Test

`ClearingBesideTransfersTest.noDebtorStopsADayByFreezingTheAccountThatItIsOwedOn`, which is marked as a known bug.
