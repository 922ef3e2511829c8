# B3351: `charter submit` believed as few nodes as may lie

**Fixed.** Found by independent testing of the core, by a model. When only liars answered in time, `submit` called a charter refused, and it was enacted. It needs no mixed releases, unlike [B3244](B3244-a-refused-charter-was-enacted.md).

**Cause.** The command took the plurality of whoever had answered.

**Fix.** B3244's fix ended the false refusal, but still took one node's word for "pending" or for too few signatures. Each now needs more nodes of one layer than may lie. Otherwise the command exits with 3.

**Cost.** In B3244's own case, where one node of each layer takes the charter, the answer is 3 and not "pending".

**Test.** `CharterAmongReleasesTest.theWordOfAsManyNodesAsMayLieSettlesNothing`.
