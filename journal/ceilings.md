# The ceilings outside the executor

## The problem

Offered 200,000 transfers a second, 4/4/4 saved 57,000 to 71,000 with 20 of 32 cores idle (given). Fixed windows capped the rate whatever the charter's capacity, and so did the benchmark itself.

## What was lifted

One rule, `Capacity.scaled`, grows a window in proportion to a capacity above 70,000. A smaller capacity shrinks nothing, so every block of release 0.2.0 is still valid.

| Ceiling, in transfers a second | Where | Now |
|---:|---|---|
| 47,000 a lane | A disperser kept 32 batches for 700 ms each | It frees a batch once that is ordered, and the 32 are scaled, as are the holders' and orderers' quotas and heaps |
| 80,000 | The spare's window | 28,672, scaled. See [a late ledger](late-ledger.md) |
| 163,840 | A block's weight, and the spare's depth | Scaled. The format bounds it by the greatest capacity, and the certificate's check by the epoch's |
| 65,000 a member | The send window of 16,384 at 250 ms, and an executor's watches | Scaled |
| 160,000 on 4/4/4 | A holder forwarded 2 MiB a tick, and dropped the rest. A piece has up to 256 KiB there | 960 KiB of pieces do not wait for the tick |
| | Four such pieces fill a link. The disperser then waited for the next tick, or skipped a holder | It looks again after 4 ms. A client likewise paces its parcels |
| | Four signing threads, and one check of receipts at a time | A thread for each core, and 16 large proofs at once under a known seal |
| 70,000 | The benchmark's capacity, and its warm-up of at most 40,000 | Both follow its rate |
