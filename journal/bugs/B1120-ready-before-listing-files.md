# B1120: an orderer said that it was ready before it had looked for its files

Chaos seed 345 deleted an orderer's files of closed history while it was stopped. The orderer reached the tip before its scrubber had listed them, and so was `ready` for a moment without block 1.
On an old ledger that would last seconds, in which an operator might wipe the next node. Executors had the same fault.

Both now stay `refilling` until every listed file has been looked for. They vote and attest meanwhile. `ChainFilesTest` has the case.
