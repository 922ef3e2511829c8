# B2207: reads that failed for a few seconds erased sound attestations

Found by independent testing of the operator's tools, by a model.

## How it showed

Reads of an executor's closed attestations gave `EIO` for eight seconds. It replaced the files with shorter ones, and no peer has those rows.

## Cause

Every failed read counted as damage at once, and a repair keeps only the rows that it can read.

## Fix

That of [B2061](B2061-an-unopenable-file-was-replaced.md): a file of rows is unavailable, and is not replaced, until the same chunk has failed for 30 s.
Reads that fail for longer, while the database goes on working, cannot be told from bad sectors. Such a file is [set aside](B2240-a-long-failure-erased-attestations.md).

## Cost

A truly bad sector in such a file is repaired 30 s later.

## Test

`HistoryFolderTest.aReadThatFailsIsDamageOnlyOnceItHasKeptFailing`.
