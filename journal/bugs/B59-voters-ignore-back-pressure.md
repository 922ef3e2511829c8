# B59: voters did not enforce back-pressure

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

With execution stalled for 30 s, one lying leader had 300,000 units ordered ahead of it. With slow executors it kept the queue over the window, so honest
leaders ordered nothing, and none of a light member's ten batches was ordered before it expired.

## Cause

Voters checked only the spare. The window for reserved batches bound honest leaders alone, and all members shared it.

## Fix

Voters and leaders apply [the same three windows](../../docs/bounded-wait.md#back-pressure), in `UnexecutedWeight`. The third is each member's own. A shared
window would not do even if voters checked it: a voter must allow a little more than an honest leader takes, and a liar could always take that margin first.

A leader goes by the ninth fastest executor and a voter by the fifth, so that the voter always knows of enough progress. So that five executors can still
carry the ledger, a leader also believes what five have said for a second, unless the last view failed. No message changed.

An orderer used to forget the queue when it started or jumped ahead. Its voters would now refuse its blocks for that, so it reads the queue back from its disk (`OrderedWeights`).

## Cost

It is a new rule for voting. The queue can exceed 32,768 by the members' own windows, 2,800 each in the standard genesis. With only five to eight executors,
leaders learn of progress a second later. If honest executors are over a second apart, four lying ones can make an honest leader's view fail, though
not the view after it. An orderer that has heard from fewer than five executors since its start takes the whole queue to be waiting.

## Tests

`LyingLeaderBackPressureTest` failed without the fix. `BackPressureTest` has five new cases: a member's own window, restarts, five executors alone, and
flattered leaders with execution running and with execution out.

## Attempts to break it

Restarts during an outage of execution broke it in two ways, both now fixed. Restarted voters [refused honest leaders](B315-restarted-voters-refuse-honest-leaders.md),
and restarted orderers [overlooked part of the queue](B316-queue-under-empty-blocks.md).

No halt was found by reading: the honest leader that knows least of execution's progress always gets its votes. Wiped executors report a lower height to leaders and voters alike,
and a wiped orderer counts the queue as full while it lacks blocks of it. Those two were only reasoned about.
