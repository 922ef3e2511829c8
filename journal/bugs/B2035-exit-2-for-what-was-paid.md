# B2035: exit code 2, "no try has sent anything", for what was paid

Found by independent testing of the clients, of history, of files and of the operator's tools, by a model.

## How it showed

A settled payment was repeated with a typing mistake in another folder, on a slow clock, from a spoilt copy of its file, or after the upgrade without 0.2.0's records. Each repeat ended with 2.

## Cause

[B13](B13-nothing-was-sent.md)'s `SendingState` began in doubt, and commands cleared it on the strength of a folder's records, the local clock, or the keys that the ledger had so far. None of those rules out another folder's try, or one on its way.

## Fix

`ExitRule` alone gives exit codes. If the request has or could have a lasting name, every failure is 3. That is decided from the command line and from whether this process has sent, and nothing can take it back.
A line that cannot be parsed counts if any word looks like an id, or if it is for a command that takes a file. A mistyped command counts as any of its group.
A command that pays returns an `Ending`. No `Ending` is 2, and one is 1 only if it was made from the ledger's answer. `SendingState`, `Resumable`, `neverSendable` and the look-ups of a file's path are gone.

An error's JSON has `retry`, which is `after-correction` if repeating it unchanged will not help. Whether a window has opened is asked of the ledger when the local clock says that it has not.
A stopped `account import` gave 1, though another run may import the rest, and now gives 3.

Keeping 2 for a name that the ledger shows as unused was rejected, since a try may be on its way. `payment status` still gives 1 for "unused at this height", which is an answer, and says that it is not final.

## Cost

A first try with a bad row, or with an id in the future, now ends with 3 and not 2.

## Tests

`ExitCodeTest.aMistypedRetryIsInDoubtInAnyFolderAndSaysThatItNeedsCorrecting` and `SettlementIT.noSpoiledRepeatOfAnyWayToPaySaysThatNothingWasPaid`. The second was not run without the fix, and the slow clock has no test here. On real processes under `faketime`, both repeats now end with 0.
