# B2150: `TrialIT` failed by chance, since a shared warm-up had four seconds to spare

Found by CI, where it refused a whole submission.

## How it showed

`bench --share` gave up with "undoing the warm-up ended 1,028 ms too late for --start-at", just after it had printed "the warm-up begins in 17 s".

## Cause

The ledger did not stall. We logged every receipt of a run on four cores that other networks also used, and timed the steps of four such runs, which all failed.
Receipts came from 30 of the 39 blocks that followed the first, with no gap over about a second, though one orderer was down and one executor lied. The first took 4.6 s, and those of one block were spread over as much as 5 s.
That is twelve cold JVMs and 45 cold clients competing for processors. The warm-up took 11 to 19 s.

A warm-up exists because cold processes are slow, yet `bench` gave it a fixed time. It slept until ten seconds before the start, so that every share had read the balances first, and had to be done at three seconds before. No longer lead could help.

## Fix

Each share warms up as soon as it has read the balances, and so has all the time until the start. `merge` takes the oldest reading, which precedes every warm-up. Readings of one height must be equal, and others must have one total, as a second reader asked.
`TrialIT` is unchanged. The run that CI refused would have had 16 s to spare.

A machine can still be too slow for its lead, and `bench` then rightly gives up. With the fix, `TrialIT` was 0.9 s late once, at a load average of 136 on 32 cores. In CI it has four cores to itself.

## Cost

With a long lead, the nodes idle between the warm-up and the load.

## Tests

`SharedWarmUpIT` starts a share an hour early, and sees its warm-up end. `SharedStartTest` has the rule for the balances.
