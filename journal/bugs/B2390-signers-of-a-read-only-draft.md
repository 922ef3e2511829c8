# B2390: signers of one read-only draft lost each other's signatures

**Fixed.** Found by reading the code, by a model.

A read-only file can take only a shared lock, and yet can be replaced. So signers who answered at once each said "Signed", and the file kept fewer signatures. Another user's file in a shared folder is such a file.

They now lock `.granary-edit.lock` in the draft's folder, which anybody may write and whose holder deletes it. A signer that is killed leaves it, and the next one uses it. The lock on the draft itself is gone.

Test: `EditLockTest`, with three processes. With the lock put back on the edited file, it counted 102 of 150 edits. It does not go through `trade sign`. Four real signers lost 6 of 8 signatures before the fix, and none after it.

Independent testing showed a cost: signers of this release and of the last do not exclude each other, and lost signatures when four ran at once. Taking both locks would be code only for old programs, so the changelog has an upgrade step.
