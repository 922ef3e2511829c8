# B35: three executors starved a member's reads

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

In the simulator, the first three executors in a member's order sat on each read until the client turned to an honest one, and then one of
them answered truly. Of 1,200 reads, 1,186 timed out after 30 s. In a second case one answered ever more slowly while two were silent,
and 182 of 1,024 reads timed out. Nobody was blamed.

## Cause

The time that the winning answer took fed the timeout, which a liar could thus stretch to 5 s. The winner became the preferred executor,
so the liar kept its place. And the first hedge reached only three executors, after which only the oldest read went wider.

## Fix

`VerifiedReader` hedges every read to a quorum after 200 ms, and to all after as long again. An executor that takes more than those
200 ms loses its place to the next in the member's order, so a liar can lose the place but never win it.

A fixed wait alone would have a client on a slow link ask thirteen times for everything. `OwedReplies` prevents that in two ways. The wait grows
only with the time of the fifth fastest executor, where a silent one counts as fast, so eight cannot raise it. And an executor that owes a page's
worth of replies is sent no hedges, which costs a silent one only its own room.

The TypeScript client asks one gateway and no executors, so it has no such choice to make.

## Cost

A late read costs 5 or 13 requests, where it cost 3. Each silent executor at the head of the order costs the reads of 200 ms a hedge, again every
30 s. An executor that always answers just within 200 ms keeps its place, unless reads queue behind it.

## Tests

`StarvedReadsTest`, now with 0 to 4 liars, and `DawdlingReadsTest` are the original cases. `HedgedReadsTest` has eight slow executors at five paces, and
counts the requests of a client that is far from all.

## Attempts to break it

Four executors that answered after 190 ms held a client to a third of its 1,000 reads a second, without end. That is [B282](B282-reads-queue-behind-a-liar.md).
