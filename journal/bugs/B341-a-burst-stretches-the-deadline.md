# B341: a burst makes honest leaders late, and ten stalling leaders then get a stretched deadline

Found by the developer who fixed B240, in the simulator. It is older than the fix of [B240](B240-room-in-the-certificate.md).

## How it showed

In `searched-one-machine.csv` the ten orderers are silent only at times, and are soon skipped as absent. `one-machine-ten-in-a-row.csv` is the same attack, except that each of them lets its whole deadline pass.
The longest simulated wait was 5.6 s with seed 1 and 7.3 s with seed 2, where the bound allows 4.22 s. With seed 2, one run before the fix of B240 and one with an early form of it left transfers unanswered after 16 s.

## Cause

Fourteen members release their hoards while twenty holders sign each batch apart. Just then honest leaders' views took 250 to 400 ms, even with a block of 12 kB. Each holder's link had its own turn of a millisecond on an orderer's thread,
and each step of a view waited for all of those turns.
So honest messages did exceed the delay bound, but at the attacker's choice. The deadline rose to between 210 and 280 ms, and the ten stalling leaders came next. Once more than f views in a row had missed it, it doubled
with each further one, to 0.7 s and then 1.8 s. That was traced with and without the fix of [B308](B308-liars-spoil-two-turns.md).

An attack with 30 lying members, of which 14 scatter junk and 16 hoard thin batches, beside such holders and ten slow leaders, gave 6.5 s with an early form of the fix of B240. Its deadline rose in the same way.

## Fix

1. **At an orderer the storage nodes' links share one turn** (`Links`, `LinkScheduler`), and the one that has used least goes first. The turn lasts as long as it had to wait, between 1 ms and 1 ms for each holder.
   So holders can at most about double the time of a view's steps, and they keep half of the thread however busy other links make it. With a fixed turn, orderers that flood could have starved the acknowledgements.
   The simulator's model of the thread (`SimThreads`) was changed in the same way.
2. **The deadline doubles only after more than f views in a row with no notarization** (`ViewDeadline`). A late one ends the run too, and already shows how long a leader needs.

The second alone was not enough: seeds 1 and 2 gave 6.2 and 5.1 s. The deadline still follows the slowest honest turns, so those had to be made quick.
A limit on each holder's acknowledgements in the pool was not tried, because the time goes on reading them.

## Cost

No message, format or rule of the chain changed. In a burst, acknowledgements wait behind votes and proposals. On a slow network where some blocks are notarized late, the deadline grows by their times and not by doubling.
The effect of the shared turn on the wait was measured only in the simulator.

## Tests

`BurstBeforeTenLeadersTest` is no longer expected to fail. Its seeds 1 to 4 gave 2.7, 2.8, 2.7 and 3.1 s.
`HolderTurnsTest` shows the shared turn on real links, and `ViewDeadlineTest.stallingLeadersDoNotDoubleItAfterSlowTurns` the second rule.

## Attempts to break it

A developer who had not written the fix compared the simulator's turns with the runtime's. The first form of the fix had two faults that only real links could show:

- **A holder's link could stay unread.** What was left of a long turn was kept. A link that then needed over a millisecond was held back, and no turn was scheduled, because this one had time left.
  It waited until other holders had used that up. The rest of a long turn now lapses, as it does in the simulator.
- **A holder paid for the orderer's own pauses.** The time of a pause was charged to the holder whose message met it, and that one then waited until every flooding holder had used as much.
  A holder is now charged at most a millisecond at a time, so it waits about as long as in the simulator's rotation, or less.

`HolderTurnsTest` has a case for each, which fails without its cure.

The second rule does not slow the deadline's growth. Among 31 orderers, every message was suddenly delayed by 0.2, 0.5, 1, 2 or 3.9 s. The times until the first and the twenty-first final block were the same with and without it, to within 20 ms. That first block took 19 to 56 s either way, and 26 s at the delay of 0.2 s, which was not looked into.

On real processes, a tester then tried delays of up to 3.5 s with lying leaders. The deadline grew and came back, but that run showed [B565](B565-payers-wait-in-the-read-queue.md).
