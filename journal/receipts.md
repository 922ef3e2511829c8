# One form of receipt, and one way to ask for it

*Decided on paper, before any measurement.*

## Problem

The starting design implied three receipts: for a block with its own finalization; for a block finalized only through a
descendant, with the headers between; and for an old result under a new root, from an executor that had been wiped since.
The second and third would be rare. Rare paths in a verifier are where bugs live, and each must be written again for every
client language.

## Options

| | Verifier | An executor keeps | Extra bytes |
|---|---|---|---|
| Three forms | three paths, two of them rare | every block's seal (about 1.9 KB at full size) | none when fresh |
| **Always through history** | one path | the newest seal | a record and at most 20 hashes for a day of blocks, once per block and client |

We always go result → block record → history root → seal. A block without its own finalization is proven under the
descendant that has one, which arrives in the same message, so nobody waits longer.

What this gives up: under a later seal, the link from the finalized block back to the result's block rests on the
executors' signatures (one of the five is honest) and no longer on the headers. The result itself always rested on them.

## Asking

A client could subscribe to its member's accounts, which costs nothing per transfer. But a retry, a fail-over, an unknown
origin and an expired id would each need a lookup as well, with a race between the two. A `Watch` for one transaction covers
them all, for 58 bytes and a map entry at one executor.

## Reads

An executor has usually run past its newest seal. Rather than keep undo logs for the tree, it proves a read at its current
height at once, and holds the answer until that height is sealed. That is now only the fallback: reads were too slow,
and [the last three blocks can be wound back](executor-cost.md).
