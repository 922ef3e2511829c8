# B169: a restore of a member's whole folder makes revoked tokens valid again

**Fixed for a copy of the files. Open for a snapshot of the disk, and for the operator's own token.**

## How it showed

It is what remains of [B168](B168-restore-unrevokes-tokens.md), when `revoked-tokens` is restored or lost with the rest. An operator's token that was changed since the copy comes back too.

## Cause

The ledger knows nothing of tokens, so only the operator knows what was revoked since the copy.

## Fix

A token now needs evidence that it has not been revoked. `TokenMarks` keeps an empty file for each in `revoked-tokens`, which revoking deletes, beside a stamp of the token's hash and that file's change time.
No copy can reproduce the change time, so after a restore or a loss of that folder every token counts as revoked. A restore of `gateway/` alone keeps the good ones.

What stays open:

- **A snapshot of the disk,** which keeps change times. Take two histories. In one the power is cut. In the other a token is revoked, the power is cut, and the disk goes back to just before the revocation.
  The gateway starts on the same bytes, and the ledger knows nothing of tokens, so it does the same in both. To refuse the token in the second, it must refuse every token after every reboot until a person
  steps in. A restart would then cost more than time. Within one boot, the machine's memory could tell, which is not built.
- **The operator's own token,** which comes back with `gateway/token`. The gateway cannot write outside its data, and no command sees that file change. This was not tried.

## Cost

**A copy, a move to another disk, or a `chown` or `chmod` of the files in `revoked-tokens` ends all tokens,** and so does this release. They must be made again. Each request reads two more files.

## Tests

`GatewayAccessTest.aRestoreOfTheWholeFolderLeavesATokenRevoked` was expected to fail, and now passes. `aCopyOfTheMarksFromBeforeARevocationVouchesForNoToken` failed without the marks.
`aSnapshotOfTheDiskLeavesATokenRevoked` is expected to fail.

## Attempts to break it

A second reader found nothing new by reading. The story of tokens in `scripts/nemesis` passed.
