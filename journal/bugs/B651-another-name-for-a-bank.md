# B651: a paid file got `DU01` when it was sent again with another name for a bank

Found by a tester of earlier fixes, on real processes. Nothing was paid twice, but it broke P67 and P68.

A file had one BIC and one `Nm` for both agents, and was paid. Sent again with `Postbank AG` for the debtor's `Postbank`, its creditor's number became one at
another bank, so its digest changed. The first fix ignored the `Nm` beside a code, and paid strangers ([B673](B673-equal-codes-of-two-banks.md)).

## Fix

That fix gave one answer to two questions. Paying a number needs the agents to be [equal in every part](B750-a-bank-of-the-same-name.md). The digest now covers only whether
they show one BIC or LEI, since recognising a retry moves no money. A number between the two is `DOUBTFUL`: it is not paid, and makes no other file.
Agents with no such code and different names are two banks, so that retry is rightly another file. `OldDigest` still knows the files in old journals.

## Tests

`Pain001Test.aFileIsTheSameWhileItsAgentsShowOneBic` and `theDigestsInOldJournalsAreStillComputed`.
