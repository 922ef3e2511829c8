# B602: a paid file got `DU01`, because another folder had used its `MsgId` in the same second

Found by a developer's test of two folders, against real nodes.

## How it showed

Two journals of one member each paid another file under one `MsgId`, at almost the same moment. A journal that lacked one of those files then recovered, and rejected it with `DU01`, although it had paid. That breaks P67. Nothing was paid twice.

## Cause

`FileTraces` tells the forgotten files of one `MsgId` apart by the time in their ids, which moves in steps of 1,024 ms. Two files of one step look like one, of which each lacks a payment.

By reading, the same follows if a second folder sends all of the first one's payments and more under its `MsgId` within five minutes, since that file gets the first one's ids.

## Fix

A file that has any payment that the ledger shows as paid under its `MsgId` may be the file that paid it, so it gets that file's ids and the ledger's statuses. Only a file with none gets `DU01`.
A journal's record of another file under that `MsgId` stands only if its own transactions made those payments. They are now compared by their ids, and no longer by the time in them.

No rule can give both answers exactly. Two files with one payment each, of one step, leave the same ledger as one file with both. A journal that has forgotten them must either reject a file that has paid,
or give statuses to a part of a file. The first can make a sender pay again by other means. The second tells the truth about each payment.

## Cost

A file with only some of a forgotten file's payments gets their statuses, where [B519](B519-a-forgotten-msgid.md) gave it `DU01`. That breaks P68, and is open as [B631](B631-a-part-of-a-forgotten-file.md). A journal that has the first file still answers `DU01`.

Whatever such a file adds has the old ids' time, so after a restore it expires (`AB03`). If another folder paid the first file less than five minutes ago, the addition can be paid, once, and is reported so.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aForgottenFileKeepsItsOutcomeThoughAnotherFolderUsedItsMessageIdInTheSameSecond` failed without the fix, and has lost its mark.
`aForgottenFileKeepsItsMessageIdAndItsRefusals` has [a changed assertion](../replaced-tests.md), and more cases.

## Attempts to break it

By its author, in those tests: a third file under the `MsgId`, a paid payment with a new one, and a paid payment with another amount. None paid anything. Another tester found [B671](B671-two-large-files-share-a-tag.md).
