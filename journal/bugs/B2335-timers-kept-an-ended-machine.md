# B2335: the timers of an ended incarnation kept its state in memory

**Fixed.** Found by reading the code, by a model, and then shown by a test. It was not shown on real processes.

After a disk's failure a node starts over in the same process. Whatever a timer of the old incarnation referred to, which can be a whole ledger, stayed in the heap until that timer was due. No node was seen to run out of memory.

**Cause.** The event loop outlives an incarnation, and held its timers' events.

**Fix.** The incarnation holds the events, and drops them when it ends. The loop holds only keys.

**Cost.** One entry in a map for each timer. Its time was not measured.

**Test.** `IncarnationTest` failed without the fix.
