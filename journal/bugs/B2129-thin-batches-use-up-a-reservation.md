# B2129: at a small capacity, waits outlast the outage that began them

Found by independent testing of the core under stress, by a model. Fixed.

## How it showed

At a capacity of 1,000, each of 45 members sent 9 of its reserved 20 transfers a second. One holder was down for 130 s. Three minutes after its return the median wait was still 8 s. Nothing was lost.
With `--dispersers 0` it needs no fault.

## Cause

An own lane cuts five batches a second, and each is charged at least 16. That is 80 against a reservation of 20. `LanePace` slows down only once a queue stands, and the thin batches take all the spare capacity, so the dispersers stay late too.

## Fix

`ThinBatchPace` holds a thin batch back until the lane's reservation has paid for it. A member's processes divide the reservation, and each saves up at most 256, so a short fallback keeps the full pace.
A batch of 16 or more is never held, and after such batches a thin one waits at most twice as long as usual. With the standard genesis nothing is held.

We rejected a smaller least charge, which would change the rule by which orderers vote. Slowing down only once receipts are late would first use the reservation up.

| 45 members at 400 of 1,000 a second | Before | After |
|---|---|---|
| Simulated, worst p99 in the outage | 9.7 s | 0.9 s |
| Simulated, after it | 9.7 s | 0.13 s, within 20 s |
| Real 4/4/4 on four cores, median a minute after it | 8 s | 0.31 s, and no wait of the run over 1.6 s |

## Cost

In an own lane with a reservation of r under 80, thin batches are 16/r seconds apart, even if the spare is idle. That is 0.8 s at 20, and 16 s at 1. No pace can do better for all members at once.

## Tests

`SmallReservationTest` and `SmallCapacityTest` failed without the fix.
