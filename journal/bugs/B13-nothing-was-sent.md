# B13: a command said that nothing was sent after it had paid

## How it showed

`pay` and `account import` paid, failed to write `DIR/floor`, and ended with 2. So did any second try that could not start: a locked folder, a report or
receipt that could not be written, a missing key, a damaged record of the order. A script that believes 2 pays by other means.

## Cause

Every `SetupException` became 2, and each place that could throw one after sending had to remember to catch it. Nothing considered an earlier try.

## Fix

Every exit code now passes through `SendingState`, which turns 2 into 3 once this try has begun to send, or while an earlier one cannot be ruled out.
A `Resumable` command starts in doubt if its folder has any record that could concern it, and leaves it only on evidence. `trade submit` is in doubt
for any complete draft whose window has opened. An `Error` ends with 3, where the JVM gave 1. A floor or a final manifest that cannot be written is a warning,
and what was paid is reported. An import with both a refusal and an unknown outcome ends with 3, and not with 1.

The gateway has the same rule in `ErrorMapper`: once a request has begun to send, no error has `retry: corrected`.

## Cost

Some mistakes that gave 2 now give 3: an edited file of a run that has paid, a malformed file in a folder that has paid or imported before, and a bad
option for a `pain.001` in a folder that has paid one. A file that another folder has paid is still unknown to this one.

## Tests

`Paying.whatWasPaidIsReportedThoughTheFloorCannotBeWritten` and `AccountImportIT.whatWasImportedIsReportedThoughTheFloorCannotBeWritten` are the first case.
`Paying.nothingThatStopsASecondRunSaysThatNothingWasSent` and `SettlementIT.aRetryThatCannotStartDoesNotSayThatNothingWasSent` are the second tries.
`ExitCodeTest` has the `Error`, and `ErrorMapperTest` the gateway's rule. No test covers the import's mixed outcomes.

## Attempts to break it

Retries without evidence broke it: see [B127](B127-retry-without-evidence.md).

On real processes, a preloaded library failed every write, sync and rename in the folder from the Nth on. Each try was repeated, and the payee's balance was read after both.
That was done for all 9 steps of a `transfer`, all 18 of a transfer through the gateway, 24 of the 55 of a CSV file and 19 of the 121 of a `pain.001`: the first few, and the last.
Nothing was paid twice, no command that had paid ended with 1 or 2, and the gateway never said `corrected` or `new-key`. That build was from before the recovery of restored journals.
Imports and the gateway's other routes were not tried in this way.
