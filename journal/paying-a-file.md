# Paying a file exactly once

## Problem

`pay` may be killed at any moment, and run again days later, from another folder, on a file that has been renamed, sorted or corrected, while the first
`pay` is still running. Two rows that are alike are two payments.

Release 0.2 kept each run in its folder's journal, and matched files to runs by their rows and paths. That paid twice in four ways
([B761](bugs/B761-runs-that-paid-twice.md)), and after every reboot it paid nothing for five minutes, so a container job never paid. The runs are
now [payment keys](payment-keys.md) in the member's log, and `pay` keeps nothing else.

## What is a row's identity?

| Option | Fails when |
|---|---|
| The file's hash and the line | One byte is corrected, and everybody is paid again |
| The file's path and the line | It is renamed, or a row is inserted |
| A column of unique references | Spreadsheets do not have one, and a row that is copied repeats it |
| **What the row says, counted, within a run** | It cannot tell a corrected file from next month's. Nothing can, so it asks |

A switch such as `--again` was rejected: the natural thing after a crash is to repeat the command line, switch and all. A run's name can be repeated safely.

## Which key does a row get?

Changing the amount of a paid row makes it look new. So every payment of the run must still be in the file, and a folder that never saw the old file must be able to list them.

| Option | |
|---|---|
| A key from the run, the row and its occurrence | Simplest, and edits need no order. But nobody can list a run's keys without its file, so neither a changed row nor a cancellation can be dealt with |
| Numbered versions, with a key for each position in the sorted file | A status cannot tell a row that an earlier version paid from one that is open |
| **Numbered versions, with a key for each row that is still owed** | Chosen. An edit first withdraws the last version's unused items, so what was paid is final before the next is fixed |

The opening note has a digest of the owed rows beside that of the file. A journal that is imported late can change what is owed, and positions would then shift under keys that are
already in use. With the digest, that counts as an edit. A withdrawal is another note than a cancellation, since a `pay` that is killed between withdrawing and opening must be able to go on.
A `pay` that finds its items withdrawn stops. If it opened a version in turn, two processes would undo each other's edits for ever.

## When is a file without a name new?

| Option | |
|---|---|
| Compare rows and paths with earlier runs, and advise the nearest | Release 0.2. A resaved copy shares neither, and the advice was sometimes wrong |
| Always demand `--run` | Safe, but the first example in the README would need a name |
| Each payer and payee is a guard on its first payment. Runs open one at a time, and a new file waits until all are finished | The first design, not built. A guard is used only when a row settles, so any unfinished run might yet pay any pair. One run that was given up would stop every unnamed file until somebody cancelled it, and its name is not on the ledger. It also needs a note when a run ends, and rows that wait for their pair's first |
| **A run marks all its pairs by notes before it pays** | Chosen. A given-up run holds up only files with its own pairs. Payments carry no guards, and runs need no order |

Two files that race for their marks may both lose, and both then ask for a name. A pair has a second mark, which the next run to pay it takes, so that an unnamed run which was
given up is not resumed after another run has paid in its place. A note takes eight marks, and no pair needs more than two, however often it is paid. The price is one more
block when a run has new pairs, and that a run which paid nothing still makes later files of its pairs ask.

The file's path is marked too, but decides only between exit codes 2 and 3, for a file that can no longer be read.

## Runs of release 0.2

An old id shows 36 bits of its run's name. Outcomes are imported under those bits, whether they come from a journal or from the ledger, so overlapping and stale journals simply add parts.
A feed shows no memo and no refusal, so the transactions that no journal has are fetched from storage. At first they were read from the feeds, and a refused row was then signed again unasked
([B822](bugs/B822-a-forgotten-refusal-was-paid.md)). A run without a name is recognised only by its `.run` file. Without that, its file asks for the name that 0.2 printed.

## Measured

Rows are signed just before they are sent, in lots of 512, with one signature for up to 128 of a payer's, and one for as many claims. Up to 16 lots are out at once.

Two small networks ran on one machine of 32 cores, whose load average was about 100, so the times are noisy. The releases took turns, three times each. Each large file had
100,000 rows and 45,000 new pairs. The CPU is the command's own, in user mode, with the JVM's start.

| | Release 0.2 | Payment keys |
|---|---|---|
| One row | 6.6, 5.9, 7.7 s | 6.2, 6.8, 6.9 s |
| A large file | 18.8, 13.8, 12.3 s | 22.4, 17.9, 24.1 s |
| ... its CPU | 25, 20, 23 s | 29, 28, 36 s |
| The finished file again | 9.6, 8.6, 9.3 s | 8.8, 6.3, 7.9 s |
| The folder after all three | 267 MB, to be kept | 78 MB of cache |

So a large file is slower, by 19 to 95% in these pairs. How much of that is the marks and how much the claims was not measured. With the cache deleted, reading those 300,000 rows' keys added 1.3 s.

For 90 s, three processes at a time paid three forms of one file of 120,000 rows under one name, and were killed at random. Meanwhile a node of each layer was killed, and the cache was
deleted three times. Of 21 tries, five were killed and seven were stopped by another's edit. Each payer's balance came out exact, and of the row that differed, one form was paid.
A ledger of 9fc37213 was upgraded with a stale journal that lacked three runs and part of a fourth. None of its files paid again, with or without a name.

## A count and a control total

A CSV file that was cut in its last amount paid less, and one that was cut between rows paid fewer ([B2392](bugs/B2392-a-cut-number-was-paid.md) had mended only `ibans.csv`).
`pay` and `account import` now take `--count` and `--total`, which mean what `NbOfTxs` and `CtrlSum` do. They are compared before an edit takes effect, so a cut file cannot replace a run's version either.
A cut in a last account number or key changes neither, so with either option such a file must have its line end.

A last row in the file with the totals was rejected, since a cut removes it, and spreadsheets cannot be told to write one. Requiring the options was rejected because it would stop every scheduler, and a person would only copy the numbers from the error.

## What the reader of CSV refuses as ambiguous

- `"1,250"`. Also `1.250`, unless commas separate the cells and its column casts no doubt on it, as `"2,5"` or a bare `980` does. `01.250` is always decimal.
- An unquoted `1,250.00` or `1, 250` that could also be an amount and the next cell.
- An unquoted `Invoices 12,13,1500.00` or `Invoices 12;13;1 500`, whose amount could be either number. Not every number after the amount raises that doubt, and bare digits never do, so quote each text that has the separator.
- A line that looks like a row, above the header or inside a quoted cell.
- An account of 16 digits that ends in 0, as a spreadsheet rounds them, unless an apostrophe comes first.
- In `ibans.csv`, a last number with no line end, since the file may be half written.
