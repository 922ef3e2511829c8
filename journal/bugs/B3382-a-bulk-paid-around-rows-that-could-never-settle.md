# B3382: a bulk paid around rows that could never settle

Fixed. Found by independent testing of the fixes to tokens and files, by a model. It broke P54, and is B3209 by other routes.

## How it showed

Six bulks got 200, with one row refused and the others paid. They returned a payment that had been returned, returned one twice, posted more than a hold had, released a hold twice, placed a hold that had expired, and closed an issuer's account.

## Cause

`BulkCheck` compared a return only with its payment's whole amount. It ignored a hold's amount and expiry, and forgot what earlier rows had taken.

## Fix

It keeps what is left of each hold and payment, starting from the ledger's records, and takes each post, release, clearing and return from that. It judges an expiry by the ledger's time, and refuses to close an issuer's account.
So it also finds a debt that is larger than its cover, and one hold in two clearings.

Records of returns can only be read singly. `ReturnedAmounts` reads them in key order, and skips every key that a proof of absence has covered.

A payment that is too old to be returned is still left to the ledger, since no single record shows that. So is a register that is full.

## Cost

A program that relied on one of those refusals for a single row now gets an error for the whole bulk. So does one that sends a settled return again under its own `id` and a new key.
A bulk of returns takes one more round of reads, and up to 40 if its payments lie among many that were returned.
The test of 10,000 returns took 12.3 s before and 12.0 s after, in one run each, on four cores. It has hardly any earlier returns, and the worst case was not timed.

## Test

`GatewayBulksIT.noBulkBeginsThatWouldTakeMoreThanIsLeftOfAPaymentOrAHold`.
