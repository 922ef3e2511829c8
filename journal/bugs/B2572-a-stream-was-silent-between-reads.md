# B2572: a stream could be silent for more than 15 s

**Fixed.** Found by reading the code, in independent testing of the clients, by a model.

A stream wrote only after all the reads for its next event: the page, and then the assets of its accounts. Each may take 10 s, so a slow ledger could break P57.

**Fix.** The reads run beside the stream's thread, which writes a comment every 5 s until they end.

**Test.** `KeepAliveTest` has the new class, and so could not be run without it. No test in the repository makes two of a stream's reads slow. Independent testing did so on real processes: the longest silence was 26.2 s before, and 8.6 s after.
