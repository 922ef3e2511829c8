# B556: a member's second folder could not pay under a run's name that the first had used

Found by a tester of the payers' fixes, on real processes.

## How it showed

Two folders of one member paid different files, with different accounts, each with `--run payroll-2027-03`. The second ended with 3 at every try, and asked for a row that it had never had. That broke P42.

## Cause

The fix of [B501](B501-an-edited-payer-after-a-restore.md) counted every forgotten payment of a run. A member's folders share the secret of their ids, so each takes the others' payments for forgotten ones.

## Fix

A forgotten payment counts if a row has its payer, its payee or its reference. No row can be a repeat of any other.

## Cost

Two folders whose files do share one of those still need different names, as the manual now says, since that cannot be told from an edited row. After a restore, a paid row that was removed or changed in all three goes unreported.

## Tests

`MixedRestoreTest.whatAnotherFolderPaidBetweenOtherAccountsUnderTheSameNameIsNoStray`.
It failed without the fix, and the tester's script now pays both files.

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aMessageIdOfTwoFoldersLeavesEachFileItsOutcomeAndPaysNoThird` has two journals that each pay a file under one `MsgId`. It guards behaviour that was already right.

## Attempts to break it

Another developer shared run names and `MsgId`s between two folders, on real processes. A different file was stopped or got `DU01`, and paid under another name. The same file got the first folder's outcome. Nothing was paid twice, and every answer was true.

The new test then found a wrong answer, if two folders use one `MsgId` in the same second. That is [B602](B602-one-msgid-in-one-second.md).
