# B315: voters that restarted while execution was out refused honest leaders

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading the fix of [B59](B59-voters-ignore-back-pressure.md), and then in a test. Execution fell silent, and two of four orderers restarted. From then on the views
of the other two failed whenever a batch waited: 13 views in 10 s. Among 31, eleven restarts would do the same, or one restart and ten silent liars.

## Cause

A leader went by reports from before the outage, and supposed that every voter had them. A restarted voter had none, and took the whole chain to be waiting.

## Fix

A report counts as known to all only while its executor goes on reporting. After a failed view, and whenever fewer than five executors have reported in the last four seconds,
a leader goes by the ninth fastest of those that have. If the last view failed and it has not counted the queue back to that height, it proposes an empty block, since a voter may have counted further.

## Cost

Four seconds into an outage of execution, leaders take the whole chain to be waiting, and so order little or nothing. Nothing could run then in any case.
Four liars and one honest executor can still fail a view, but not the next one too.

## Tests

`RestartsWithoutExecutionTest.votersThatHaveHeardFromNoExecutorFailNoView` and `liarsThatReportOnlyToSomeOrderersCannotFailTwoViewsInARow` failed without the fix.
`leadersThatHaveCountedLessThanTheirVotersCannotFailTwoViewsInARow` covers the empty block, and fails with the planted bug `leader-adds-to-an-uncounted-queue`.

## Attempts to break it

In six simulated runs, seven orderers had twelve rounds of restarts, wipes and absences of 10 s while execution was stalled and four executors told each orderer random heights.
No view failed in the 10 s after that.
