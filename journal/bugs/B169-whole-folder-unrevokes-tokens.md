# B169: a restore of a member's whole folder makes revoked tokens valid again

**Fixed in 0.3.0.** A revocation is now a note on the ledger, and a gateway serves tokens only under a recent view of those notes. Tests: `RevocationTest`, `ReplicasIT`. The rest describes the journals of 0.2.0.

Found by a reviewer who was trying to break an earlier fix.

**Fixed for a copy of the files, and for a snapshot of the disk within one boot. Open for a snapshot together with the loss of the machine's memory.**

## How it showed

It is what remains of [B168](B168-restore-unrevokes-tokens.md), when `revoked-tokens` is restored or lost with the rest. An operator's token that was changed since the copy comes back too.

## Cause

The ledger knows nothing of tokens, so only the operator knows what was revoked since the copy.

## Fix

A token now needs evidence that it has not been revoked. `TokenMarks` keeps an empty file for each in `revoked-tokens`, which revoking deletes, beside a stamp of the token's hash and that file's change time.
No copy can reproduce the change time, so after a restore or a loss of that folder every token counts as revoked. A restore of `gateway/` alone keeps the good ones.

A snapshot of the disk keeps change times. So revoking also leaves a note in the machine's memory (`TokenMemory`), and a token with such a note is refused. As it starts, the gateway deletes the mark
of each such token again, so that a later reboot changes nothing.

The operator's own token has a mark too. At its start the gateway keeps `gateway/token` only if it is not noted as revoked, and the machine remembers it as the last in that place, or remembers none and finds its mark good.
Otherwise it makes a new one, and revokes the last.

What stays open is **a snapshot of the disk, if the machine's memory has gone back or been emptied too.** Take two histories. In one the power is cut. In the other a token is revoked, the power is cut, and the disk goes back to just before the revocation.
The gateway starts on the same bytes, and the ledger knows nothing of tokens, so it does the same in both. To refuse the token in the second, it must refuse every token after every reboot until a person
steps in. A restart would then cost more than time. A new container is no different from a reboot, nor is a memory that had no room for the note, of which `token revoke` warns.

## Cost

**A copy, a move to another disk, or a `chown` or `chmod` of the files in `revoked-tokens` ends all tokens,** and so does this release. They must be made again. Each request reads two more files, and looks for a third.

The operator's token is replaced by this release, and by a copy of the whole folder that is started elsewhere or after a reboot. It can no longer be chosen by hand. The gateway must be able to write in
`revoked-tokens`, or it does not start. Each revocation leaves a small file in `/dev/shm` until the next boot.

## Tests

`GatewayAccessTest.aRestoreOfTheWholeFolderLeavesATokenRevoked` was expected to fail, and now passes. `aCopyOfTheMarksFromBeforeARevocationVouchesForNoToken` failed without the marks.
`aSnapshotOfTheDiskLeavesATokenRevoked` was expected to fail, and now passes. `noRestoreBringsBackAnOperatorsTokenThatWasChanged` has a restore of `gateway/`, a copy of both folders and a snapshot.
All three, and `aRevocationThatTheMachineRememberedAtTheGatewaysStartOutlastsTheNextReboot`, failed without the checks at the start.
`aSnapshotOfTheDiskAndARebootLeaveATokenRevoked` is expected to fail.

## Attempts to break it

A second reader found nothing new by reading. The story of tokens in `scripts/nemesis` passed. Both were before the machine's memory and the operator's mark, which a third reader only read. It found no way to revive a token.
By that reading, a gateway that is started on a copy of the folder, on the same machine, revokes the operator's token there too, so the original replaces it at its next start.
