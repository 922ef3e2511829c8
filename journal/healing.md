# Healing

## The problem

A certificate can have no margin: 20 of its 40 signers may be liars. So every node rebuilds the pieces it lacks, and
each one costs reading a whole batch. A wiped node must read a day's 60 GB to get its 3 GB back, and should do so in half
an hour. That is 33 MB/s and, at 40 batches a second, 1,900 batches a second. Twenty nodes doing that on one machine
would take more than the live load does.

## Decisions

**What is missing is a queue on disk,** written with the record of how far the chain has been followed. A day's
certificates are about 9 GB, too much for memory, and a node that was merely down must get to the tip, and sign, before
it has healed. There are two queues, and the pieces that it signed for go first. While it owes 4,096 it stops following,
since it cannot sign anyway.

**Healers share a rate.** One alone may read 64 MB/s (at first 48). Those healing in bulk say so each second, and split twice that.
Two other ways were rejected on paper. Pacing at the servers looks like silence to a fetcher, which then asks more
nodes. Counting the requests that a healer gets from others fails because fetchers avoid nodes that have nothing to give.
The price: twenty liars that claim to be healing slow an honest healer tenfold, and twenty real healers are as slow
on twenty machines as on one.

Later, pieces that a node never signed for were made to [wait, and start gently](failover.md).

**Certificates are checked again only when it matters.** Checking one costs 41 signatures, or about 3 cores at 1,900 a
second. So a node checks the one that would make it declare a loss, and any whose pieces have not come in 5 s. A healed
piece is checked against the root in any case.

**Pieces are filed by expiry, then by name.** Keys then arrive nearly in order, and old ones are never rewritten. This
is why a request for a piece carries the expiry. Filing by name alone, or adding an index, was not built or measured.

**A piece that comes after its batch was ordered is dropped,** and healed. Taking it would need a second path out of the
queue, for a case that is rare because pieces travel faster than a node that follows twice a second hears of blocks.

**The wait after a loss** ends at the later of the first tip and the clock at restart, plus the 5 s by which a cut may
lead the chain, plus a batch's lifetime. Only a node that knows it has lost something waits. One restored from an old
copy, whose only lost promises are in certificates still held back, says "ready" until the first of them is ordered.

**Scrubbing** reads half a megabyte a second and checks each piece against its root. One bad piece condemns the disk,
as a bad checksum does everywhere else, and the node heals from nothing.

## What was measured

One run of 104 processes, offered 10,000 transfers a second, on 32 cores that other work had overloaded (load average
23 at the start, 189 at the end). Batches were about 250 kB.

| Wiped | Result |
|---|---|
| 1 node | 1,716 pieces in about 12 s from the start of following, at up to 270 a second |
| 20 at once | The one watched made good its 1,775 promises in about 85 s. The other 40 went on certifying |

At the end of those 85 s it still lacked 3,526 other pieces, twice what it had just healed. It had refused every new
piece while it could not sign, and each had become a batch to read. A recovering node now keeps pieces and withholds
only its signature. That is tested in the simulator, and has not been measured again on real processes.

The effect on live latency, a whole day's history, and the rate for small batches were measured later, in
[a day of history](day-of-history.md). Whether one node can be made to sustain the 2,000 small batches a second of a real day
is open.
