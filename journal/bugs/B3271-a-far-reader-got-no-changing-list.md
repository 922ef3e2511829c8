# B3271: a distant reader got no list that changes in every block

**Fixed.** Found by independent testing of the execution layer, by a model. No node was faulty.

**Cause.** To make executors search at one height, the reader named a floor at most 16 blocks ahead of a height that was already old. Over a round trip of 1.6 s every executor had passed it.

**Fix.** The reader names a ledger time instead, in the field that the request already had for freshness. Each executor searches in the first block that has reached it. The lead doubles from 250 ms to 8 s, and the one that worked is tried at once for the next 30 s, so a page's later stretches do not begin again.
The time comes from the reader's own seals, so it rests neither on its wall clock nor on the heights that executors claim. Executors keep a waiting request for 15 s.

**The option that lost.** A longer lead in blocks needs the pace of blocks, which falls tenfold when the load ends, and a liar that claims a low height drags the floor down.

**Cost.** For 30 s after a list has needed a lead, each search costs executors a second signature. No message changed.

**Test.** The other two cases of `FarListsTest`.
