# B2099: `pay --check` reported RJCT, and the same file then paid (fixed)

Found by independent testing of the back office and its connectors, by a model.

## How it showed

A check before the due time wrote a `pain.002` with `RJCT CH03`. The same bytes were paid later.

## Cause

A forecast had the status of a recorded rejection.

## Fix

What only the payer objects to is `PDNG` in a check, with its reason. `RJCT` remains for what the log or the totals prove. `RCVD` was rejected, since version 03 does not allow it for a payment.

## Cost

A reader of a check must look at the reasons.

## Tests

The check in `BankFilesIT`, which now reads its report.
