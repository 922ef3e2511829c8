# B86: a restored journal cannot recover a key or a file that moved nothing

**Open.**

## How it showed

By argument, while [B10](B10-restored-gateway-journal.md) was fixed, and then in a test. A key is refused or expires, and the journal goes back to a copy from before it.
A retry of that key is signed anew, and may settle. It pays once, but its outcome has changed, and its caller may have paid under a new key meanwhile.
The same holds for a bulk or a bank file of which nothing settled, and for a row of `pay` that was refused.

## Cause

Only what settles makes an entry. A transaction that expired has left no trace in the ledger, and a refusal can be looked up only by its id, whose time is lost with the journal.

## Fix

None is possible for an expiry: the journal and the ledger are exactly as if the key had never been sent. A refusal could be found by replaying every batch since the copy, which is not built.
A caller that does not retry a key after its final answer never meets this.

## Cost

None.

## Tests

`JournalRecoveryTest.aForgottenKeyThatMovedNothingKeepsItsOutcome` is expected to fail.

## Attempts to break it

A second reader found no way round the argument for an expiry, and did not build the replay for refusals.
