# B453: on 1 Mbit/s, reads behind a backlog time out in the link's own queue

Found by the developer who fixed B383, in the simulator. This bug is open.

## How it showed

It is what remains of [B383](B383-reads-behind-results-on-a-narrow-link.md). With 8,000 transfers that callers sent again every 3 s, and a link of 1 Mbit/s towards the member, 46 of 100 reads got no answer in 30 s. Before that fix 67 got none.

## Cause

The connections that carry results keep the link's queue full, and every reply passes through it. The simulated queue holds 1,000 packets, which is 12 s at this rate, and at 2 Mbit/s it was seen to hold twice its size, since it signals a loss and drops nothing.
By reading, a reply that needs a second round trip of TCP is then too late. It was not tried on a real link.

## Fix

Asking a quorum of executors about nothing at all did not help: 49 reads timed out. The results under way would have to be bounded for the whole link before it is known to be slow, and the bound on the wait rests on asking for a member's whole reservation at once.

## Cost

Only answers are lost, and none is wrong.

## Tests

`ReadsBehindBulksTest` is expected to fail at 1 Mbit/s. Its controls pass at 2 and at 4.
