# A reader's attack on the one register

Somebody who wrote none of it read the register, its checkpoints and snapshots, both clients' proofs and the ceremony's files.
The reader found no false proof, no wrong root and no way for a transaction to make or lose money. These were found:

| What a member could do | Cause | Fix | Test |
|---|---|---|---|
| Found itself a million of another member's dollars. That issuer was told that its own part was exactly as described, and signed | A member's check covered its own accounts and assets, but not what it owed to others. The sum was only one line of the review | An issuer lists `held_by_others`, by default 0, and signs for no other sum | `anIssuerSignsForNoDebtThatItDidNotDescribe` |
| Call itself `1`, and so become the issuer of every account that another member listed or imported as `USD@1` | Names were tried before numbers | Digits are always a number | `aMemberWhoseNameIsANumberDoesNotTakeThatNumbersAssets` |
| Leave each of its holds alone in a run of the index. Each removal then moved the whole directory, which 14 members could make 280,000 runs long | Runs were split and never joined | Thin neighbours are joined | `keysThatOutliveAllTheirNeighboursShareRuns` |
| Make each refused transfer decode a thousand assets, on a ledger whose lowest account has a high number | The last catalogue's leaf covers every number below the lowest account, and the covering leaf was decoded whole | Only its key is read | `anUnknownAccountCostsLittleThoughAFullCatalogueCoversIt` |
| Found accounts with eight keys, whose file takes 276 bytes each where the heap allowed 52 | Genesis counts the accounts, and not their keys | A node and the review use the file's length. The heap's ceiling allows for the most | `theHeapHasRoomForTheKeysOfTheFoundingAccounts` |

The first four tests failed before their fixes. The costs were counted, and not timed.

The planted bug `new-record-not-linked` was caught by a storm, but not by its named test, which checked that the right leaf covers a key and
not that no other does. It now checks every leaf's next key.

## Left as it is

- A snapshot must arrive while its teachers' undo logs reach back to it. By arithmetic, 192 MiB lasts about two minutes at 15,000 transfers a second,
  but about 10 s if liars fill the ledger's capacity with changes of eight keys. A learner on a slow link would then keep starting again. This became [B31](B31-flooded-snapshot.md).
- A lookup whose covering leaf has just changed is proven twice, and charged once. It does not starve, because the second proof is held until its own height is sealed.
