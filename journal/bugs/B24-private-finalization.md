# B24: a finalization shown to one orderer halted ordering

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A third of the orderers kept their votes to finalize to themselves, and so made a finalization that no honest orderer had. They sent it to one
honest orderer as `History`, with its block alone, and fell silent. Nothing was ordered again, although all honest orderers were up and connected.

## Cause

That orderer jumped to the block and left a gap, and it does not vote while a recent gap is open. It asked for the gap only as history. Its
peers held those blocks but did not know them to be final, so they served none, and they could not finalize another without its vote.

## Fix

An orderer no longer assumes that its peers know what it knows. Each time that it must repeat a request for history, it sends all of them its
highest finalization and the certificate that opened its view. They then commit the blocks and serve them. While a gap keeps it from voting, it
also asks for the gap's top block by hash, which a peer serves whether or not it knows the block to be final.

## Cost

Up to two certificates to each orderer for each repeated request, which a peer checks only if it lacks them. A few requests for single blocks
while a recent gap is open. No format changed.

## Tests

`PrivateFinalizationTest` plays the attack with and without a restart, at 4 to 10 orderers. All four cases failed before the fix. The cases that first
showed the bug, up to 31 orderers, were run again and pass.

## Attempts to break it

A second reader tried, by reading alone, liars that answer each request for history with one block, so that none is ever repeated. The gap then closes all the same, and the requests by hash go on beside it.
A restart changes nothing, since the gap and its finalization are on the disk.
