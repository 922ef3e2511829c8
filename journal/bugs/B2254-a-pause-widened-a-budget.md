# B2254: a pause widened a node's budget for catching up

Fixed. Found by reading, by a model, and then shown by the test below. It has not been seen on real processes.

If the process was paused between two readings of the clock, a request timed out as it began. It then gave back bytes that it had not yet taken, so the budget stayed larger by that much, and catching up could crowd the node's link. The simulator's clock stands still within an event, so no scenario could show it.

A request now takes its bytes first. That costs nothing.

Test: `RequesterTest.requestsThatTimeOutAsTheyBeginLeaveTheBudgetWhole` had 13 requests under way without the fix, where 11 fit.
