# B2443: a new executor never finished repairing a file of its chain

**Open.** Found by chaos seed 111447 of `14182b5a`. No fix has been tried.

A minute after the faults had ended, the newcomer `execution:1` still said that it was repairing chain 2. It followed the tip, but was neither `ready` nor complete. Its last request for old blocks was at 17 s of 79, and was answered.
The cause has not been found.

Test: `FailingSeedsTest.aNewExecutorFinishesRepairingItsChain` is expected to fail.
