# B2325: `node replace` often made a folder with a node's old address

Found by independent testing of the operator's tools, by a model.

## How it showed

A node had moved, and its machine was then lost. In a member's folder that had not been used since, `node replace` ended with 0. The new node listened on the old address and said `ready`, while `status` showed it as unreachable.

## Cause

`NewestDirectory` waited for the epoch and the amendment that the nodes' statuses named. A status names no addresses, so those came only if their fetch won a race. `charter fetch` and `node join` had the same race.

## Fix

It also waits until every directory that a linked node has announced has been fetched and stored. Our first try forgot the storing, and the test still failed.

## Cost

A liar that keeps announcing new ones can delay those commands by their 10 s.

## Test

`MovedNodeIT` fetches in twenty new folders, and failed without the fix.
