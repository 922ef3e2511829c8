# B1296: at half pace a batch overtook the full one before it

Found by tracing the run for which `HalfPaceTest` had been loosened. Fixed.

A full batch waits on a timer for the next cut. If that timer was a moment late, the rest of the lane's transactions were cut, coded and sent first.
Holders took that small batch for the lane's last, and acknowledged. The full batch missed the block, and waited a further 200 ms: 563 ms in all.

A disperser's batches now leave in the order of their cuts.

Test: `HalfPaceTest.thirtyTicksMakeFifteenBlocks`, which again allows no wait of 500 ms.
