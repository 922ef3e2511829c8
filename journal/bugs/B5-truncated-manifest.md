# B5: a truncated MANIFEST or CURRENT stopped a node, which blamed the release

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A node whose `MANIFEST` or `CURRENT` had been cut short exited with code 65, and waited for its operator, where it should have recovered from its peers.

## Cause

RocksDB reports both damage and a newer format as corruption. The store told them apart by a list of messages, which lacked these two.

## Fix

The store's mark records which version of RocksDB writes it. If that same version cannot open the store, the data has changed, however the message is worded, and that is damage.
The same holds for a later read, if no other version has ever written to the store. The list of messages serves only for stores that another version wrote, where the
doubt still goes to keeping the data. A table or a mark that declares another format is never damage.

## Cost

Damage that shows at the very start at which RocksDB's version changes may stop the node with code 65. The last release then recovers it.

## Tests

`ManifestDamageTest` and `DamageSweepTest` accept only damage as the verdict. `StoreFormatTest` shows that another release's store is kept. On real processes, an executor whose
`MANIFEST` was cut to 11 bytes set its data aside, and was `ready` again within the minute.

## Attempts to break it

A failure to open `CURRENT` could still give exit code 65: [B145](B145-passing-failure-taken-for-damage.md).
