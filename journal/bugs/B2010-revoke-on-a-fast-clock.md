# B2010: `token revoke` on a fast clock returned while a replica still signed

Fixed. Found by independent testing of the gateway, by a model. It broke P61.

## How it showed

With a clock 25 s fast, it exited with 0 after 17 s. A replica that was cut off then signed a draft for the token.

## Cause

The command took the difference between its clock and the note's ledger time off its wait.

## Fix

It waits 40 s by the steady clock. Only ledger time that has passed since an earlier note shortens that. A gateway also gives up a view 38 s after it first saw it, by its steady clock, so a slow wall clock no longer extends a cut replica's trust. A slow clock can still accept an old view from a lagging executor, so P61 keeps its condition.

Leads of the same kind:

- A sibling's `gateway/tokens`, copied over a revocation that the ledger lacked, revived the token. Revoking now also leaves a file that no sibling's copy replaces.
- On a full disk the command told the ledger nothing. It now goes on, with a temporary cache. That was not run on a full disk.
- Any unforeseen exception ended the thread that writes revocations. It is now logged.
- A snapshot of release 0.2 that is restored before the upgrade has no trace of a later revocation, so nothing can mend that ([B169](B169-whole-folder-unrevokes-tokens.md)).
- A token for certain accounts can cancel any unused key. That is no bug: a key has no owner until it is used, and the token could as well use it up by paying.

## Cost

Each request looks for one more file. In a halt, tokens are refused 2 s sooner.

## Tests

In `RevocationTest`, `aSiblingsTokenFilesUndoNoRevocationThatTheLedgerLacks` failed without the fix. `theWaitAfterARevocationDoesNotDependOnTheLocalClock` failed with the old sum put back. The gateway's steady bound has no test.
