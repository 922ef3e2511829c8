# B2245: an executor on a backup of 0.2.0 said `ready` without its block log

Found by a model, by reading the code. Independent testing of the operator's tools, by a model, then showed that no loss was counted.

## How it showed

In the simulator, an executor was put back on data with no log, and its mark was deleted, as the manual asked after a snapshot. It said `ready` while it lacked the blocks that it had echoed.

## Cause

That looks exactly like the first start after the upgrade, which was excused from having a log. Echoes and recovery never took such a log for intact, so only the status was wrong.

## Fix

The exception is gone: an executor is `ready` only with an intact log. It also counts a lost disk if its mark is there but damaged or old, or if the machine remembers one. With none of those it cannot know, and raises no alert. So the manual now asks for an empty mark.

## Cost

After the upgrade from 0.2.0, executors are `refilling` until they have fetched the older chain. They sign meanwhile.

## Tests

`BlockLogTest.aCopyFromBeforeTheUpgradeWithAnEmptiedMarkIsNotReadyWithoutItsLog` and `VoteMarkFileTest.theMachineRemembersThatADeletedMarkWasInUse` failed before.
`BlockLogTest.disksWithoutALog…` had demanded the early `ready`. It still demands the receipt, and now `ready` once the chain has come.
