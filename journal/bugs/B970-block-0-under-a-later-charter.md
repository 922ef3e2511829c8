# B970: block 0 was rebuilt under a later charter

**Fixed.** An executor with an empty disk built the state of height 0 from the newest epoch's terms, and not from those of genesis.
Once a charter had put a member's limit on accounts below its founding accounts, every wiped executor and every newcomer failed as it loaded.
Once a charter had admitted a member, they had a book too many, and signed other roots.

A replay after an admission found it. `OpeningAccounts.forEachRecord` now takes only a `Genesis`, and `CapacityChangeTest` has the case.
