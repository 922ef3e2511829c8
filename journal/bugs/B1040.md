# B1040: a chunk waited a whole timeout for each silent peer

`IndexerRecoveryTest` found it. Once most peers had been silent, a chunk's timeout stood at its longest, 8 s, and each timeout brought only one more peer.
When one peer could be reached again, its turn was 18 s away, and with 13 executors it could have been 90. No answer was wrong.

From its second timeout on, `ChunkFetcher` now asks two peers at a time, and then three. The test is unchanged.
