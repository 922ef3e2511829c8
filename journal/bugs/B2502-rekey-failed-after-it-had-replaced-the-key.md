# B2502: `charter rekey --finish` said "bad input" after it had replaced the key

**Fixed.** Found by reading the code, by a model.

On a full disk the command exited with 2, which says that nothing has changed. It had renamed the key, which needs no room, and then failed to write `directory`. A repeat said that no change was under way.

It now writes `directory` first. `OperatorAdviceTest.aChangeOfKeyThatCannotWriteHasChangedNoKey` failed without the fix.
