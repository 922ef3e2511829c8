# B360: another user could keep an orderer from noticing a restore, and nothing said so

Found by a developer, while fixing another bug.

## How it showed

By reading, in [B75](B75-machine-snapshot.md), and then in a test. Something else had the name of an orderer's note in `/dev/shm`. The orderer noted nothing, said nothing, and took a restored mark for its own.

## Cause

The name was the same in every boot, and every user can list that folder.

## Fix

The name now ends in a random number. `RememberedMark` searches once for a file of the mark's owner that begins as before, and makes one if there is none.

The other notes were checked too. Whoever cannot keep one now logs that.

| Note | If another user has its name |
|---|---|
| A journal's count | The name is secret until it is used ([B198](B198-another-user-takes-the-count.md)). Without its count, a journal recovers at each opening |
| The commands' floor | Each command's first read waits for a new seal. A new folder's first floor spends its word, so a restore to before that is in doubt too |
| The word that a folder is new | The name is random. A file that is put there after its use is not the owner's, and says nothing |
| A revocation | Only a holder of the token can know the name. Any file of that name revokes the token, and `token revoke` warns that the note is not its own |
| The operator's last token | A copy of the whole folder gets a new token |

With a full `/dev/shm`, an orderer and `token revoke` go on, and warn. They are then where a reboot would leave them, in B75 and [B169](B169-whole-folder-unrevokes-tokens.md).

## Cost

An orderer lists `/dev/shm` once as it starts.

## Tests

`VoteMarkFileTest.nobodyWhoSawTheMachinesNoteInAnEarlierBootCanTakeItsPlace`, and `RememberedFloorTest.whoeverTakesTheNotesPlaceCannotMakeARestoreToBeforeTheFirstFloorPass`. Each failed without its fix. A folder stands for the other user's file.

## Attempts to break it

A second reader found nothing by reading, and ran no other user against it.
