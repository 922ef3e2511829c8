# B3270: one lying executor kept a distant reader from getting a list

**Fixed.** Found by independent testing of the execution layer, by a model. The liar and one honest executor were near, and the others 3.5 s away.

**Cause.** Two answers that differed began a new round after a second, and only the two newest rounds were kept. So every true answer from farther away came for a round that was gone.

**Fix.** A search keeps 16 rounds open, and each round waits longer than the one before, so a round outlasts the longest round trip that the ledger assumes.

**Cost.** A search holds up to 16 rounds of signatures.

**Test.** `FarListsTest.aNearLiarDoesNotMakeTheReaderDropTheFarAnswers`.
