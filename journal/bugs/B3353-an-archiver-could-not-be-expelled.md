# B3353: an archiver could not be expelled at once

**Fixed.** Found by independent testing of the operator's tools, by a model. The runbook for a leaked key was refused as `bad-parameters`. With no spare archiver, the key kept its seat until another executor had fetched all history.

**Cause.** The draft kept the list of archivers, and the rules refused a vacant seat in it.

**Fix.** A draft drops an expelled archiver if enough remain. Otherwise the seat stays on the list, which version 4 allows: a vacant seat counts among the faults, and vouches for nothing, so pruning pauses until it is filled.

**Limit.** A ledger of version 3 with no spare still refuses, since all releases of a version must judge a charter alike.

**Tests.** `AmendmentDraftTest.anArchiverIsExpelledWithOrWithoutASpare`, and `ArchiversTest.pruningPausesWhileAnArchiversSeatIsVacant`.
