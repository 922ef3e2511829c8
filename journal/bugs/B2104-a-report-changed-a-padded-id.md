# B2104: a pain.002 changed an id that had spaces at its end (fixed)

First noted by reading, and then shown on real processes by independent testing, by a model.

## How it showed

`OrgnlEndToEndId` lacked the spaces with which the id had been sent.

## Cause

The parser stripped every text.

## Fix

A report gives back `MsgId`, `PmtInfId`, `InstrId` and `EndToEndId` as they were sent. Keys still come from the stripped ids, or an old payment would be new.

## Cost

None.

## Tests

`Pain001Test.aReportGivesIdsBackAsTheyWereSent`.
