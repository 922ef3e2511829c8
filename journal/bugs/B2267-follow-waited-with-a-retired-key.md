# B2267: `follow` waited for ever after its member's key was replaced

Fixed. Noted by independent testing of the back office and its connectors, and then shown on real processes, by a model.

## How it showed

After the documented rotation, a running follower said that no executor had answered in time, and its table stood still. The folder had the new key, and could pay. Nothing in the table was wrong.

## Cause

Nodes no longer answer the old key, and `follow` took that for an outage. It never ended, so nothing started it with the new key.

## Fix

At each outage it looks whether the folder's newest epoch has retired its key. If so, it says that and exits with 2, and its unit starts it again.
The first attempt asked the follower's own client for the epoch, and failed: nodes drop a retired key's links before it has learnt of the change.

## Cost

A follower in a copy of the folder learns nothing, so the runbook has it restarted when the new key is copied there, as a gateway is.

## Test

`FollowIT.aFollowerWhoseKeyWasReplacedEndsSoThatItIsStartedWithTheNewOne` failed without the fix.
