# B441: copies of pages of refusals filled a slow link

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, in a test written to break [B86](B86-forgotten-outcomes-that-moved-nothing.md). A client read full pages of refusals from thirteen honest executors, one after another.

| Link | The slowest page before, of 20 | After, of 6 |
|---|---|---|
| 2 Mbit/s | 8.8 s | 1.6 s |
| 1 Mbit/s | 28.2 s, of a timeout of 30 s | 3.3 s |

## Cause

An executor drops a request that it cannot serve, so the client repeats it after half a second. An executor answered each repeat, and the copies of one page delayed the next, which brought more repeats.

## Fix

An executor remembers the last four requests that it has taken on each connection, and drops their repeats. It forgets one whose answer found no room on the link.

## Cost

Four requests in memory for each connection. If an answer is lost on a connection that stays up, that executor does not count for that page until the client asks anew.
Each page still comes from every executor, so a link must carry thirteen pages of 29 kB within the timeout.

## Tests

`RefusalsOnASlowLinkTest` failed without the fix. `RefusalsTest.aRepeatIsAnsweredOnlyIfTheRequestWasDropped` has the rule.
