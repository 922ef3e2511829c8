# B461: a client slowed an honest executor's link for copies that it had asked for

Found by a developer, while fixing another bug.

## How it showed

It was found by reading, and a test then showed that such copies were reported as unwanted. The harm below was not run, since the simulator's links do not rest.

## Cause

[B403's fix](B403-floods-of-outcomes.md) reads results that the client already has at about 3,500 a second. When receipts are late the client asks five executors, so four send copies.
An executor's new results waited behind its copies. They were then late too, were fetched from others, and became copies in their turn. Above 3,500 transfers a second that could feed itself.

## Fix

`WatchCounter` counts the keys that each executor is asked about, and each allows one answer that is not unwanted.

## Cost

For each key that it is asked about, a liar can have one useless answer decoded at full speed. It can save up 65,536 of them.

## Tests

`UnwantedRepliesTest.butEachExecutorThatWasAskedMaySendOneCopyOfWhatIsNoLongerOpen` failed before the fix.
