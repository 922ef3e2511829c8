# B2129: at a small capacity, waits outlast the outage that began them

**Open.** Found by independent testing of the core under stress, by a model.

## How it showed

At a capacity of 1,000, each of 45 members sent 9 of its reserved 20 transfers a second. One holder was down for 130 s. Three minutes after its return the median wait was still 8 s. Nothing was lost.
With `--dispersers 0` it needs no fault.

## Cause

An own lane cuts five batches a second, and each is charged at least 16. That is 80 against a reservation of 20. `LanePace` slows down only once a queue stands, and the thin batches take all the spare capacity, so the dispersers stay late too.

## What is left to try

No fix has been tried. A lane could cut thin batches no more often than its reservation pays for.

Five simulated members at a capacity of 112 are overcharged in the same way, but a probe's wait stayed under 3 s. So a fix must also be tried with 45 members on real processes.

## Test

`SmallReservationTest` shows the charge, and is expected to fail.
