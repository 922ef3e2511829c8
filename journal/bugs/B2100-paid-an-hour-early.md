# B2100: a timed payment was made early when summer time ended (fixed)

First noted by reading, and then shown on real processes by independent testing, by a model.

## How it showed

A payment that was due at 01:15 UTC was paid at 00:30 UTC, by a machine in Berlin on the night when the clocks go back.

## Cause

Both times were turned into the machine's local time, in which that hour occurs twice. The offset of a plain date was ignored.

## Fix

`RequestedDate` compares instants, and the ledger's time decides. That lags a little, so a payer whose own clock calls a payment due waits for the ledger and does not reject it. A wrong clock then costs only time.

## Cost

A payment that is dated this very second waits for a block.

## Tests

`Pain001Test.aTimeWithAZoneIsAnInstant`, which failed with local times compared.
