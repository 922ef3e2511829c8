# B2320: an amendment with crafted keys was costly to check

A lead from independent testing with lying members, by a model.

## How it showed

An unsigned `Amend` with 1,275 keys of one hash code took 6 to 16 ms to check, offline. At the rate that a member is allowed, that is up to a third of each node's main thread. It was not run against nodes.

## Cause

`PublicKey` had no order, so a hash table compared each such key with all the others. The other values that peers choose and nodes index have one.

## Fix

`PublicKey` is `Comparable`, which covers every table of keys.

## Test

`PublicKeyTest` adds 65,536 such keys within 10 s of processor time, and failed without the order. Its first form had a limit by the wall clock, which a busy machine came too near.
