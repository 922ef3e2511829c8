# The step of a refusal

## The problem

A trade of 26 legs was refused with `insufficient-funds` and nothing else, so a clearing manager could not see who had defaulted. The answer must be under the seal,
or an executor could blame anybody. A plain transfer must cost no more.

## The options

A result has 57 bytes. The pages on disk, the volumes, the checkpoints, catching up and the tree's hashing all rely on that size.

| Design | Why it lost |
|---|---|
| Nine more bytes in every result of version 3 | Every settled transfer would store 16% more, and every store would need both sizes |
| Nine more bytes in refusals alone | Results would have to be searched and not indexed, in every store |
| A second leaf after each refusal | Positions would skip, and a receipt would need a second path |
| An entry on the account | A stranger could write into anybody's statement |
| **The step and the account's place, in bits that the key does not use** | Chosen |

None of the losers was built.

## What was chosen

An operation runs only once its origin is known to be an account or a member, which leaves ten of the origin's bits unused. An id's version and variant are six fixed bits.
The ten hold the account's place among those of the operation, and the six hold the step. Nothing that stores or sends results has changed, and a settled result has its old bytes.

The price is an odd layout, which is confined to `Result` and its TypeScript twin. Code must not read the origin or the id straight from a refused result's bytes.

The place gives the number only together with the transaction, which a receipt has. So the list of refusals, which any member may read, shows no new account.
A post, a release or an issuer's operation does not name all its accounts. The receipt then gives a role, and the commands read the number from the hold or the asset, where it never changes.

A key log's entry has no step. The gateway gives one whenever it has the key's receipt.

## Tests

The second model works out the account by itself, and the roots must agree. It shares only the order of an operation's accounts.
The vectors of version 2 are unchanged, byte for byte.

`TradePropertiesTest` demands that its random traders meet every kind of entry. With clearings among their operations they no longer met an issuer's. Twenty seeds
in place of five still missed two kinds, which showed that the five had been lucky. The traders now begin by founding an asset with both powers, and the five seeds stay.
