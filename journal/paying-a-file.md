# Paying a file exactly once

## Problem

`pay` may be killed at any moment, and run again days later, on a file that has been renamed, sorted or corrected. Two rows
that are alike are two payments. The ledger runs an id at most once, but only within five minutes of the id's time.

## What is a row's identity?

These were weighed, and only the last was built.

| Option | Fails when |
|---|---|
| Ids derived from the file, with no journal | The window closes: the id must hold the time, and a later run needs a new one |
| The file's hash and the line | One byte is corrected, and everybody is paid again |
| The file's path and the line | It is renamed, or a row is inserted |
| A column of unique references | Spreadsheets do not have one, and a row that is copied repeats it |
| **What the row says, counted, within a run** | It cannot tell a corrected file from next month's. Nothing can, so it asks |

The journal holds only signed transactions and their proven outcomes, and a transaction says which payment it is. What remains
is the file's count of each payment less the journal's, leaving out those proven to have expired. There is no separate
record of progress that could disagree with what was signed.

A switch such as `--again` was rejected: the natural thing after a crash is to repeat the command line, switch and all. A run's
name can be repeated safely.

Changing the amount of a row that was paid makes it look new. So every payment that has run, or still may, must still be in the
file. One whose row was removed is looked up without being sent, and is let go only if it expired or was refused.

## Speed

Transactions are signed just before they are sent, 512 to a sync, with one signature for up to 128 of a payer's. Lots are
filed strictly one after another, because a restart reads them until the first that is missing. Up to 16 are out at once.
Checking reads founding accounts 1,024 at a time where the file names many of them, and other accounts singly.

Measured on a small network, on a machine that was busy with other work: 100,000 rows from 5 payers to 9,000 founding
accounts took 7 s from start to end, 3 s of it sending. Running the finished file again took 8 s, since it reads back every
transaction and receipt. A run of that size leaves about 90 MB. The same file was interrupted once and killed three times in
mid-flow, and the payers' balances came out exact. Files that name many opened accounts were not timed.

With ordering stopped, a file of 20,000 rows ended with 8,192 signed and unknown. Run again six minutes later, it had those
proven expired, signed them anew and paid the rest, in 6 s. The payer that we checked had paid exactly its rows' total.
