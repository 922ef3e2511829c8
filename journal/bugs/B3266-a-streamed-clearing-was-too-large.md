# B3266: a clearing got 413 if its sender stated no length

**Fixed.** Found by independent testing of the connectors, by a model.

**Cause.** A request's class was chosen by its stated length, and a missing one counted as small for operations and as large for bulks. So streamed clearings were refused, and a caller could have only eight small streamed bulks at once.

**Fix.** Both routes choose in one place. A request with no stated length begins in the small class, and takes a place in the large one when its body passes the small limit.
Reading 64 KiB first, as the report suggested, would let requests hold memory before they have a place.

**Cost.** None.

**Test.** `LargestBodiesTest.aBodyThatStatesNoLengthHasTheSameLimits`.
