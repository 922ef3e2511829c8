# B2225: transfers that nobody awaited piled up in a client during an outage of storage

A lead from independent testing under stress, by a model.

## How it showed

Callers with long waits retried beside callers with short ones. A gateway's heap of 1 GiB then had 761 MB live, with 432,000 transfers kept for 12,500 that were open. It survived all eight runs, but nothing bounded the growth.

## Cause

`TransactionIntake` dropped unwanted transactions only from the head of a member's queue. One that was still wanted kept all that came after it.

## Fix

The whole queue is swept whenever it has doubled since its least size after the last sweep. So it holds at most about twice what was then wanted.

A sweep in every tick was rejected, since members could make a shared disperser search 48 MiB of tiny submissions ten times a second.

## Cost

At most two more looks for each submission, on average. It was not measured.

## Test

`IntakeTest.whatIsNoLongerWantedDoesNotPileUpBehindWhatIs` had 5.6 MB waiting without the fix, for 110 kB that were wanted.
