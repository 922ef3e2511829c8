# B2411: copies of late parcels waited for a lane that had slowed down

**Fixed.** Found by a model, by running `NoCliffTest`'s overload with other seeds.

## How it showed

With seed 6, light members' p99 in the overload's second second was 2,023 ms, where 2,000 are allowed.

## Cause

A member's lane cuts half as often once four batches are under way. That began just before the last parcels by the shortcut reached their deadline, so their copies waited up to 400 ms more, and not 200.

## Fix

The lane keeps its pace for a deadline after the client has left the shortcut. That costs about one more batch for each departure.

| Seeds 1 to 10, worst p99 in ms | First second | Second second |
|---|---:|---:|
| Before | 1,871 | 2,023 |
| A smaller share for each of a crowd, in nine seeds. It was not kept | 1,790 | 1,926 |
| The fix | 1,863 | 1,766 |

The first second is the spare's window draining, and is unchanged.

## Test

`NoCliffTest.copiesDoNotWaitForALaneThatHasSlowedDown` is that run of seed 6. The schedule has changed since, and it now passes without the fix too.
So `RetryingSenderTest` checks the rule itself. It failed with the fix taken out.
