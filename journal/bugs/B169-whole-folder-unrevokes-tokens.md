# B169: a restore of a member's whole folder makes revoked tokens valid again

**Open.**

## How it showed

It is what remains of [B168](B168-restore-unrevokes-tokens.md), when `revoked-tokens` is restored or lost with the rest. An operator's token that was changed since the copy comes back too.

## Cause

The ledger knows nothing of tokens, so only the operator knows what was revoked since the copy.

## Fix

None is built. The gateway could refuse every token after a restore until the operator has confirmed it. That needs a new command, and since a snapshot of the disk looks
like a reboot, it would lock out all callers after each reboot. `revoked-tokens` may be a volume that is left out of restores.

## Cost

None.

## Tests

`GatewayAccessTest.aRestoreOfTheWholeFolderLeavesATokenRevoked` is expected to fail.
