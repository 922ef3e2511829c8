# B571: after two copies were restored in turn, a file that had paid stayed rejected

Found by a tester of the fixes for forgotten files, on real processes.

## How it showed

A file was `RJCT AC03`, and a copy of `gateway/` was taken. An older copy was restored, the creditor's IBAN was added, and the file paid. Then the later copy was restored.
During its recovery and ever after, the file was `RJCT AC03`, although the creditor had the money. Nothing was paid twice. That broke P67.

## Cause

`FileJournal.file` returned its record at once if the digest was equal. [B519](B519-a-forgotten-msgid.md) asked the ledger only about another file under the same `MsgId`.

## Fix

A record of the same file stands at once only if one of its transactions has settled or was refused, since any other copy has then found it in the ledger and used the same ids.
Any other record is treated like that of another file: it rejects nothing during a recovery, and gives way if the ledger shows that the file has paid. The file then gets its old ids, so nothing new can run.

Transactions with no outcome are still sent during a recovery. If they all turn out to have expired, the report waits too.

The tester also saw a file that was `AM04` become `DU01`, because the copy had its `MsgId` for another file. That is unchanged. Both say `RJCT`, and it has paid nothing.

## Cost

After a restore or a reboot, a file of which nothing reached the ledger gets 503 or exit code 3 until the recovery ends. It was answered at once.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aFileThatHasPaidIsNotRejectedOnAnOlderRecord` failed before the fix. It has a file that was declined, and one that was signed and never sent, during the recovery and after it. A second journal stands for the older copy.

## Attempts to break it

Another developer ran the tester's script again, its last steps by hand. After the second recovery the file was `ACSC`, and had paid once.
