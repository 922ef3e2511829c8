# B2032: a partly paid bulk was answered `corrected`

Fixed. Suspected from reading, and shown on real processes by independent testing, by a model. It broke P52.

## How it showed

A gateway died with 590 of 10,000 transfers paid. A retry whose token had a lower ceiling got `not-granted`, and one that met a cut `routes.json` got `no-route`. Both said `corrected`, which means that nothing was paid.

## Cause

An error said `corrected` unless this very try had sent something. It knew nothing of earlier tries. An expired token, a mistyped parameter and a cut body got the same answer for a settled key.

## Fix

The flag that six classes set and cleared is gone. `Unpaid` is a proof, which can be made only from a note on the ledger, a refusal's receipt or the executors' signed absence. Every error passes `Unpaid.adviceFor`, and a request that may pay or cancel hears `corrected` or `new-key` only with that proof.

Without one, a missing key or route is `signer-unavailable` and `same`, since a sibling may have it. Any other error keeps its code and says `look-up`. `same` was rejected for those: a program that follows the manual would repeat a mistyped token for ever, and could not tell that this will not help. A fifth word was rejected because the description lists the four as an enum.

A malformed body and a request beyond a signing token's limits now write the note of a mistake too, so under an unused key they are still `corrected`.

## Cost

Those two kinds of mistake take a block to report, or 10 s at most if the request cannot be read. `key-reused`, `bad-transaction`, a refused token and the errors of a file say `look-up`.

## Tests

In `UnpaidAnswersIT`, `aBulkThatHasBegunIsNeverToBeCorrected` and `noSpoiltRepeatOfASettledPaymentSaysThatNothingWasPaid` failed without the fix. `ErrorMapperTest` puts every code through the rule.

## What the fix missed

Found by independent testing of the fix, by a model. A settled key whose header came twice was still `corrected`, and so was a POST that a redirection had made a GET. Any request with that header now needs the proof. The first case is in `UnpaidAnswersIT`.
