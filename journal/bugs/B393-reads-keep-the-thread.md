# B393: members' reads could keep an executor's thread for a second at a time

Found by a developer, while fixing another bug.

## How it showed

In `scripts/fill-bounds`, honest payments and reads waited up to 28 s. A profile of the executors' main threads had at least two fifths of the samples in `ReadServer`, whose rate is meant to take a fifth.
Runs of samples that look like single events lasted up to 1.3 s. The machine was starved: those threads ran for 30% of the time, and waited for a processor for 55%.

## Cause

`FairScheduler` started jobs for as long as any member was within its rate. On a slow machine the rate refills as fast as the jobs spend it, so one event could work through every waiting read.
A read that finds no room on its link costs nothing, and is offered again at each block, seal and tick. Members that do not read keep thousands of those waiting.

## Fix

After 5 ms of jobs, no job starts until the machine's other events have had their turn. Members are still served in turn.

## Cost

A read can wait a millisecond longer for each 5 ms of reads before it, and for the events in between. Simulated time does not pass within an event, so no simulation changes.

## Tests

`FairSchedulerTest.jobsThatAreSlowerThanTheirRateLeaveTheThreadToOtherEvents` ran 1,000 jobs in one event before the fix, and runs 5.

**Nothing shows how much of the waits this explains.** A shortened trial ran with and without the fix, side by side, at a load of up to 200. The median read took 0.9 s with it and 1.6 s without, but the longest took 27 s and 16 s.
Payments took over 20 s in both before the reads began. Nobody else has tried to break the fix.
