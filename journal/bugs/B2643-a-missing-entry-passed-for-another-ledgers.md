# B2643: `follow` took a missing entry for another ledger's

**Fixed.** Found by independent testing on real processes, by a model.

Two followers wrote one table, which lost its last entries now and then. The slower exited with 2: "entry 32197 of member 1 in the database is not this ledger's".

It asked whether the table had the ledger's entry, and then whether the cursor had gone back. The entry was missing at the first question, and the other follower had stored it again by the second.

Now only an entry that is there, below the cursor, and differs, counts against the table. One statement shows that. If the entry is missing, the follower compares again from the new cursor. That costs nothing.

Test: `FollowIT.anEntryThatIsMissingForAMomentIsNotTakenForAnotherLedgers` failed without the fix.
