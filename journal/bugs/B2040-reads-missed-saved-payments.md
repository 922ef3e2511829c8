# B2040: reads missed saved payments

Found by independent testing of the clients and of files, by a model. The gateway's case was first noted by reading.

## How it showed

With one executor lagging, a second replica missed its caller's own payment, `transfer` denied a new account and signed with a replaced key, and `follow --catch-up` ended without 100 saved entries.

## Cause

A read was bound only by its own client's floor. Finding the present was a separate call, which each caller had to remember.

That call had a fault of its own, left by [B844](B844-a-floor-from-a-given-up-branch.md). It raised the floor to a named height after 500 ms, so one liar with a finalization of a lost branch could put the floor out of reach.

## Fix

Every read of `GranaryClient` begins with a round of the executors' last blocks. Reads that wait together share a round. A task of many reads does one, with `caughtUp`, and then reads `atFloor`.
Pages of a key log stay at the floor, since `viewNow` does the round for them. `transfer --executor` now restricts only the receipt.

A named height no longer reaches the floor. A round ends when a verified seal is as high as n − f executors have named, and late answers still count. The seal is asked for at a height that f + 1 have named, so a liar
cannot park reads at the executors. A false height now does what silence does, so the finalizations are not checked any more.

Asking for each executor's last sealed height was rejected: the honest executor in the intersection is only known to have logged the block.

## Cost

A read, and so `transfer` and a gateway's payment, needs n − f executors in reach, where one sufficed. It also waits while execution lags behind the logs.

Measured at 4/4/4 on 32 cores, three runs of each in turn, as the median and the range:

| | Before | After |
|---|---|---|
| Java read, median, in `bench` at 5,000 transfers a second | 1.06 ms (0.82 to 1.10) | 1.43 ms (1.34 to 1.59) |
| Transfer there, p99 | 159 ms (155 to 162) | 157 ms (155 to 160) |
| Gateway's read with 16 callers, median | 2.6 ms (2.6 to 2.7) | 2.8 ms (2.4 to 3.1) |
| The same, p99 | 8.4 ms (7.3 to 8.5) | 9.7 ms (8.5 to 9.8) |
| Gateway's single payment, median | 97 ms (93 to 97) | 93 ms (91 to 95) |

Full size, slow links and overload were not measured. Over a network a read takes two or three round trips in place of one.

## Tests

`StaleExecutorsIT.everyReaderReflectsATransferThatARestoredFolderReported`. `PresentHeightTest.norWhileTheOthersThatCouldStandInForItAreSlow` has the liar.

`MemberCommandsIT` demanded that `transfer` pay with two of four executors in reach, which cannot show the present. It now demands `unknown` there, and a payment with one executor and the disperser down.
