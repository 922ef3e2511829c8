# Bugs found in execution

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| None seen: a block with over 4 MB of results could never have reached a learner | All parts of an answer were sent at once, and a link drops what exceeds its queue | Parts go out as the link has room | Reading the link's limits while preparing a run on real sockets. The simulator's links count messages, not bytes, so no test reaches this |

## Whether the tests can fail

Nine bugs were planted by hand, one at a time, and the layer's scenarios were run against each. Eight were caught: a
snapshot adopted without its id window, a window not rebuilt at restart, one rebuilt from too few blocks, an absence signed
across a gap, a read below its floor, a certificate's check reused for other bytes, fetched results left unchecked, and a
sweep that deletes too much. The ninth, answering a client that is not reading, was not. Its scenario now also watches what
is sent meanwhile, and catches it.

Eight catch-up scenarios failed when first run, because they never reached a snapshot: simulated work takes no time, so the
replay was over before a peer's offer was looked at. The scripted storage now hands out expired batches slowly. No
assertion or deadline changed.
