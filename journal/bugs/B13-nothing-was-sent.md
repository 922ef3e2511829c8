# B13: a command said that nothing was sent after it had paid

Found by the reviewers who listed the bugs of `c6cf5506`.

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
`ExitCodeTest` has the `Error`, and `ErrorMapperTest` the gateway's rule. Only the sweep below covers the import's mixed outcomes.

## Attempts to break it

Retries without evidence broke it: see [B127](B127-retry-without-evidence.md).

[`scripts/disk-sweep/run`](../../scripts/disk-sweep/run) failed the Nth write, sync or rename in the payer's folder, once or from then on, on a real network of 4/4/4 nodes.
Each command had a new folder. The balances were read after every try, and again at the end. The disk failed in 2,154 first tries, and in 1,043 retries of what had been paid.
No answer was false, the gateway never said `corrected` or `new-key`, and each retry on a sound disk paid exactly once, with no wait for a recovery.

| Way to pay | Steps on a sound disk | N tried, once | N tried, from then on | Failing retries: once; from then on |
|---|---|---|---|---|
| `transfer` | 19 | 1 to 19 | 1 to 19 | 3; 3 |
| `transfer` by a route | 19 | 1 to 19 | 1 to 19 | 3; 3 |
| `hold place` | 19 | 1 to 19 | 1 to 19 | 3; 3 |
| `hold post` | 19 | 1 to 19 | 1 to 19 | 3; 3 |
| `hold release` | 13 to 16 | 1 to 21 | 1 to 21 | 3; 3 |
| `asset issue` | 13 to 16 | 1 to 21 | 1 to 21 | 3; 3 |
| `asset redeem` | 16 to 19 | 1 to 21 | 1 to 21 | 3; 3 |
| `trade submit` | 6 | 1 to 6 | 1 to 6 | 3; 3 |
| `account import` | 66 | 1 to 75 | 1 to 75 | 33; 37 |
| `pay`, CSV | 97 | 1 to 97 | 1 to 97 | 60; 59 |
| `pay`, CSV by a route | 93 | **30 of 1 to 95** | **26 of 1 to 101** | 58; 60 |
| `pay`, `pain.001` | 298 to 403 | **160 of 1 to 298** | **300 of 1 to 306** | 75; 76 |
| `/v1/transfers` | 20 | 1 to 20 | 1 to 20 | 1; 1 |
| ... by a route | 20 | 1 to 20 | 1 to 20 | 1; 1 |
| `/v1/transfers/bulk` | 20 | 1 to 20 | 1 to 20 | 1; 1 |
| ... by a route | 20 | 1 to 20 | 1 to 20 | 1; 1 |
| `/v1/operations`, a trade | 24 | 1 to 24 | 1 to 24 | 1; 1 |
| `/v1/operations`, holds | 20 | 1 to 20 | 1 to 20 | 1; 1 |
| `/v1/transactions` | 9 | 1 to 9 | 1 to 9 | 5; 6 |
| `/v1/payment-files` | 378 to 394 | **380 of 1 to 381** | 1 to 379 | 71; 71 |
| ... by a route | 378 | **109 of 1 to 378** | **109 of 1 to 384** | 73; 71 |

The number of steps varies from run to run, so a high N was often never reached, and a run that was longer than the highest N had steps that did not fail.
The bold cells are incomplete, for lack of time. A retry's N rose until the retry no longer reached it.

An import of 513 rows had one serial taken after its check. It ended with 1 when the other transactions settled, and with 3 when the disk then failed or the executors were paused.
Without that row, the next run ended with 0, and every balance had been issued once.

These were not tried: a failing disk at a route's owner or under `/v1/drafts/sign`, a gateway's start, `pay` of a `pain.001` by a route, commands that move nothing,
writes to `/dev/shm`, failures to create or read a file, and the loss of what a failed sync had written.
