# B3330: an orderer or executor took a file of another branch for its own

**Fixed.** Found by reading the code, by a model, as the counterpart of [B3240](B3240-given-up-packs-passed-for-true.md), and then shown in the simulator.

**How it showed.** Files of closed history from a branch that a recovery had given up were restored beside a newer database. Their checksums and labels were sound, so the node said `verified`, and served their rows.

**Cause.** A file was checked against the chain when it was listed, and the list then had only its name.

**Fix.** A file of rows now has a checksum of all its frames before its trailer, and the list keeps that and the file's length. Any other file of that name reads as damaged throughout, for readers, the scrubber and `inspect`.
The node checks it against the chain first, since it may be a true successor that a crash kept from being listed. Otherwise it is fetched or computed again.

Comparing each file with its neighbour lost. Several files of one old branch agree with each other, and each kind would have needed its own rule.

**Cost.** Each file grows by four bytes, and each entry of the list by eleven. Reading a frame that is not cached takes one more lookup in the database, and one more read at the file's end. Neither was timed.
By reading, release 0.5.0 ignores both additions, so a node can go back to it.

**Limits.** A file that 0.5.0 listed is not compared until it is next repaired. Nor are an executor's checkpoints, or its own attestations, which nobody else has.

**Tests.** `ChainFilesTest.filesOfAnotherBranchThatAreRestoredWithoutTheirDatabaseAreReplaced`, `ClosedHistoryTest.aFileOfAnotherBranchThatIsRestoredWithoutItsDatabaseIsReplaced`, and the planted bug `any-file-counts`.
