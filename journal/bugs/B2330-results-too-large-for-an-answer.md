# B2330: at the greatest capacities, no peer served a full block's results

**Fixed.** Found by reading the code, by a model, and then shown by a test. It was not shown on real processes.

At a million a second, a wiped executor stayed `refilling`, because every peer refused it the 234,057 results of one block. Snapshots and checkpoint files ask in the same way. Whether a replay would have filled the gap in the end was not tried.

**Cause.** An answer had at most 8 MiB, but a block's weight grows with the capacity. A full block outgrew that from about 610,000 a second, and not from 315,000, as first thought.

**Fix.** The limit follows the greatest capacity of any epoch so far (`Chunk.maxParts`), at the server and at the receiver. Paging a block's results was rejected, since it needs a new query and another format of checkpoint files.

**Cost.** None below about 550,000 a second. Above that an answer has up to 14 MiB, so a lying peer can make a requester hold 12 MiB more, which the heap's requirement does not count apart. An earlier release takes an answer of over 8 MiB for malformed, where it was refused before.

**Test.** `GreatestBlockTest` failed without the fix. Its block also runs, so `EntryLog.expect` does not overflow: its product stays under 400 million.
