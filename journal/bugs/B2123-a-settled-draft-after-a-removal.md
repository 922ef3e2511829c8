# B2123: a settled draft could not be read once a member that signed it was removed

Found by independent testing of the clients, by a model.

## How it showed

`trade submit` of the same file said "the draft cannot be trusted", after a removal or a rekey.

## Cause

Its parties were worked out with the members of the reader's newest epoch.

## Fix

A draft that is read has the epoch of its newest proof, so every reader judges it alike, at any time.

## Cost

None. A draft that names a member's replaced key is refused by the ledger, and not by its reader.

## Tests

`MembersIT` submits a settled draft again after the removal.
It failed there with this fix undone.

## Attempts to break it

Independent testing of the fix, by a model, found that it had removed the warning about proofs of an ended epoch, as `EpochFilesTest` also shows. A bundle now keeps the reader's epoch beside that of its proofs.
