# Importing accounts into a running ledger

**The problem.** A bank that joins has its accounts already, up to a million of them, and `account open` takes one at a time. The ceremony reads a CSV file.
A running ledger had to take the same file, with progress, with bad rows named, and with no balance issued twice, whenever the command is killed.
[The manual](../docs/commands.md#importing-accounts) has what was built.

**Never twice** needs nothing from the command. A row's opening and its issue are one transaction, and the ledger opens a number once.
The real question was how a second run tells an account that the first run imported from one that somebody else opened under the same number.

| Option | Why not, or why |
|---|---|
| A marker with the file's hash. With it, an existing account counts as imported | The first plan. An account that somebody opened between two runs would be skipped in silence, with its balance never issued. And correcting one row changes the hash |
| Compare the account with its row | Its balance and keys may have changed since, rightly |
| Read each account's first entries | It needs an indexer, and a statement for each of a million accounts |
| A journal of what was signed, and its verified outcome | Release 0.2, at 128 bytes a row. From another folder, or after a restore, every imported row was bad |
| **A [payment key](payment-keys.md) for each row, as a guard of its transaction** | Chosen. It is used only if the row settles, and every folder sees it, so files may be edited, split or moved. A claim has eight keys, and a refusal uses the first, so a transaction has seven rows where it had 16 |

One signature covers 128 transactions, so an HSM signs once for 896 rows with each key, and once more for the claims. A row which goes bad after the
check takes six others with it until the next run. The highest serial goes first, because `account open` takes the number after the member's highest, and in rising order that
is always the file's next row. A resumed run must then prove up to a million numbers absent. It reads the whole register for that, when this is cheaper than a read for each.

## Measured

`scripts/measure-import`, once each, with the journal of release 0.2: four members with 4 + 4 + 4 nodes on loopback, the default capacity, and one member with 1,000,000 accounts of 12.50 dollars under one key.
The machine has 32 cores and was shared, with a load average of 40 to 87, so these times are pessimistic.

| Importing | |
|---|---:|
| `--check` | 6.4 s |
| The whole command, with its check | 49.3 s, and 27.7 s of CPU |
| The same again, which signs nothing | 9.2 s |
| Killed after 3, 6, ... 24 s, eight times, and then left to finish | 12,500,000.00 issued, as in the file |

| Founding in the ceremony | The member with the million | Each other member |
|---|---:|---:|
| `init` | 10.5 s | 1.3 to 2.4 s |
| `assemble`; `gather` | 11.7 s; 2.9 s | |
| `inspect` | 16.6 s | not timed |
| `sign` | 13.9 s | 2.7 to 3.6 s |
| `join` | 11.5 s | 3.1 to 4.0 s |

That member's `description.json` has 173 MB, and `accounts.bin` has 50 MB. From starting the nodes to a first proven balance took 13.3 s, against 10.6 and 13.1 s with four accounts.

With four members the reservation is 15,750 a second. Among 45 it is 1,400, so if the others leave no spare, a million would take twelve minutes. That figure is worked out, and was not measured.
