# B871: after a long outage, expired ids held up new transfers

Fixed in the simulator, and not yet timed on real processes at full size. Found there, after two thirds of each layer had been down for 330 s.

## How it showed

From the quorum's return the ledger saved 500 to 7,000 transfers a second for two minutes. No answer was wrong.

## Cause

Each of 45 members held up to 16,384 transactions whose ids had expired, ahead of its new ones in one queue. Each was checked, asked of all 13 executors, and asked again at every deadline.
Each answer took a signature, and a check of its own in the client. [B870](B870-late-receipts-made-more-work.md) added to that.

## Fix

`LapsedTransactions` takes such transactions out of the send window. It asks one executor, then four more, and never one that has signed. The client checks absences 128 at a time.

We simulated 335 s of such an outage at 30,000 a second on 32 cores, with each transaction standing for 16, so with a sixteenth of the expired ids.

| Version | Signatures for each expired id | What was wrong |
|---|---:|---|
| The first | 20 | With 128 under way for each member every answer was overdue, and all executors were asked again |
| The second | 13 | No seal comes while nine executors replay, so nothing had lapsed, and the four others were asked about every parcel again and again |
| The last | 5 | |

The last saved over 80% of the highest rate from 20 s after the nodes listened, which was 34 s after their launch. Most of that time went to replay and repair.
With all 737,000 ids the signatures would take about 20 s more of the whole machine, by estimate.

On real processes at 4/4/4, on a busy machine, the first version had answered 686,000 of such a backlog 32 s after the launch, and 9fc37213 beside it 410,000.

## Tests

`RetriedExpiredIdsTest`.
