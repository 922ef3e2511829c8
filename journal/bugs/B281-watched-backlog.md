# B281: the outcomes of others' transactions filled a slow link with copies

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, a client whose link carried 200 results a second asked for 4,000 outcomes, as `import` does when it resumes. Every node was honest. It watched 260,000 keys,
and a read that it made after the last answer timed out after 30 s.

## Cause

That of [B38](B38-reads-behind-a-backlog.md), whose fix covered only the client's own transfers. `TransactionWatcher` asked all thirteen executors about every open key, at least every 5 s.

## Fix

The first executor is still asked at once. Each further one is asked as its `OwedResults` allow, first about what it has not been asked and fewest others have.

Such a transaction may never be sent, so its watch must not keep its place in the window. A seal that comes without results frees whatever was asked before the seal's time.

## Cost

A hidden result among thousands of watches that have no answer waits a few seals: under 5 s among 4,000 on an idle ledger, where it waited about half a second.
Thousands of watched transactions that then all run at once still come from every executor that has the watch, once.

## Tests

`WatchedBacklogTest`. Its two cases of a slow link fail without the fix. The other three show that liars still hide nothing for long.

## Attempts to break it

In the simulator, with four executors that hide results among 4,000 watches: a stream of 500 new watches a second, 4,000 hidden results at once and a slow clock each cost under 3 s.
A fast clock cost up to 51 s, which is [B405](B405-fast-clock-hides-outcomes.md).
