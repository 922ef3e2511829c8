# B602: a paid file got `DU01`, because another folder had used its `MsgId` in the same second (open)

Found by a developer's test of two folders, against real nodes.

## How it showed

Two journals of one member each paid another file under one `MsgId`, at almost the same moment. A journal that lacked one of those files then recovered, and rejected it with `DU01`, although it had paid. That breaks P67. Nothing was paid twice.

## Cause

`FileTraces` tells the forgotten files of one `MsgId` apart by the time in their ids, which moves in steps of 1,024 ms. Two files of one step look like one, of which each lacks a payment.

By reading, the same follows if a second folder sends all of the first one's payments and more under its `MsgId` within five minutes, since that file gets the first one's ids.

## Fix

None has been tried, for lack of time. The manual already forbids one `MsgId` in two folders. A file that shares a paid payment with the forgotten one could get the ledger's statuses in place of `DU01`, but that changes the answer for a file with fewer payments in [B519](B519-a-forgotten-msgid.md).

## Cost

None.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aForgottenFileKeepsItsOutcomeThoughAnotherFolderUsedItsMessageIdInTheSameSecond` is expected to fail. Its control, with two seconds between the files, passes.

## Attempts to break it

There is no fix to break.
