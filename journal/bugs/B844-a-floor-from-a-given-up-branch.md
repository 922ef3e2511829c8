# B844: one lying executor could raise a reader's floor out of reach

Found by reading.

## How it showed

A tip counts with any true finalization, and the floor was the highest ever shown. After a recovery or a fork, a liar holds finalizations of another branch, at any height if the orderers forged them.
Every read then waited for that height, and a gateway kept the floor until it restarted.

## Fix

Any nine answers give a safe floor, so the reader takes the nine lowest. If the highest of the first nine is more than four blocks above the fifth, it waits up to 500 ms for further answers.
A liar still succeeds if fewer than nine others answer in that time.

## Tests

`PresentHeightTest.norCanItWithATrueFinalizationOfAnotherBranch`.
