# B3243: a statement ended an archiver that had once had an index

**Fixed.** Found by independent testing of pruning, by a model. An executor turned its index off, pruned, turned it on again and became an archiver. A statement that came while it fetched the old results made it exit with 65.

**Cause.** An index that was off was not deleted with the results, from which its pages take their transactions' keys. Feeds and spans checked the archive's gap, but statements and other indexers' requests did not.

**Fix.** `PageReader`, through which every page is read, refuses a page whose block lies in a gap, and the request gets no answer from this node. That also covers disks on which 0.5.0 has left such an index, and results that were lost to damage while the index was off.
Pruning now deletes the index's rows and files whether or not it is turned on.

**Cost.** None.

**Test.** `IndexTurnedOffTest`. It holds the old results back, so the race of the script is certain there.
