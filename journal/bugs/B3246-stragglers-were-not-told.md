# B3246: programs of 0.4.0 were not told that they are too old

**Fixed.** Found by independent testing of the operator's tools, by a model. While any later charter was pending, a gateway of 0.4.0 ran on, and its `status` said that the ledger ran version 2.

**Cause.** Every later charter has the members' observers in its terms. Release 0.4.0 refuses those, and dropped the page's handovers with them, so it never learnt of the activation.

**Fix.** A page whose handovers raise the version has no amendment. An asker that has the version asks again from the new epoch, which costs it one round trip.

**What is left.** A command of 0.4.0 in a folder that a newer one has used reads the `directory` file, which may have that amendment. It exits with 2 and gives no answer, but blames the file.

**Test.** `StragglersTest.theHandoverToANewVersionComesWithoutThePendingCharter`.
