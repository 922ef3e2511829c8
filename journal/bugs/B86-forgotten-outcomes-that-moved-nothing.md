# B86: a restored journal cannot recover a key or a file that moved nothing

**Open.**

## How it showed

By argument, while [B10](B10-restored-gateway-journal.md) was fixed, and then in a test. A key is refused or expires, and the journal goes back to a copy from before it.
A retry of that key is signed anew, and may settle. It pays once, but its outcome has changed, and its caller may have paid under a new key meanwhile.
The same holds for a bulk or a bank file of which nothing settled, and for a row of `pay` that was refused.

## Cause

Only what settles makes an entry. A transaction that expired has left no trace in the ledger, and a refusal can be looked up only by its id, whose time is lost with the journal.

## Fix

None is possible for an expiry while a key is free text. Take two histories. In one the key is signed, the network loses the transaction, the caller is told that it expired, and the whole folder is
restored. In the other the key is never sent, and the folder is restored. The ledger never saw the transaction, so no node differs by a byte, and the gateway must treat the key alike in both. The same holds
of any key that it does not have. To refuse the retry, it must therefore refuse every new key for ever, after every restore and every reboot. A `MsgId` or a row is no different.

A refusal is in a batch, and could be found by fetching every batch since the copy. **That was not tried.**

A caller that does not retry a key after its final answer never meets this. Nor does one that chooses its ids, since [its key names them](B170-forgotten-key-with-its-own-id.md).

## Cost

None.

## Tests

`JournalRecoveryTest.aForgottenKeyThatMovedNothingKeepsItsOutcome` is expected to fail.

## Attempts to break it

Two more readers found no way round the argument for an expiry, and neither built the replay for refusals.
