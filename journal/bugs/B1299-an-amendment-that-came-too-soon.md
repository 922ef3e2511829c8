# B1299: a chaos run waited for an amendment that every node had refused

A fault of the simulator, found by two chaos runs in 1,500. Fixed.

A charter replaced every node, and the members submitted the next one just as the first process entered the new epoch. No new node had heard of that epoch, so each rightly answered `stale`.
The simulated members took any answer as final, and waited in vain. They now submit again to a node that says `stale`.

Our first guess was that the newcomers lacked addresses. Giving them all changed nothing.

Seeds 1000541 and 1000849 failed on `21ce33f4`, and pass with this change. No lasting test reaches that moment.
