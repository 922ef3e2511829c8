# B1299: a chaos run waited for an amendment that every node had refused

Found by two chaos runs in 1,500. Fixed.

A charter replaced every node, and the members submitted the next one just as the first process entered the new epoch. No new node had heard of that epoch, so each answered `stale`, and the simulated members waited in vain.

Our first guess was that the newcomers lacked addresses. Giving them all changed nothing. Our second was a fault of the simulator, whose members we made submit again.
That change was dropped, since the nodes' answer was wrong. [B2151](B2151-a-charter-refused-for-coming-early.md) has the fix and the test.
