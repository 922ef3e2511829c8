# B2350: evidence was lost with a damaged database

**Fixed.** Found by reading the code, by a model.

## How it showed

In the simulator, an executor held proof of conflicting roots. After damage to another row it held none. A node may be the only witness.

## Cause

`SalvageRule` named only pieces, blocks and finalizations.

## Fix

Every layer salvages each item of evidence that still verifies, together with the row that lists it. One false item would make a client reject all of that node's evidence.
Folders that were salvaged before this fix are not read again.

## Test

`LostDatabaseTest.evidenceOutlivesADamagedDatabaseAndFalseEvidenceDoesNot`, which failed before. On real processes, an executor kept its proof of a false root through a salvage.
