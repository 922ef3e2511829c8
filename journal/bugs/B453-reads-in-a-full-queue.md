# B453: on 1 Mbit/s, reads behind a backlog time out in the link's own queue

Found by the developer who fixed B383, in the simulator.

## How it showed

It is what remains of [B383](B383-reads-behind-results-on-a-narrow-link.md). With 8,000 transfers that callers sent again every 3 s, and a link of 1 Mbit/s towards the member, 46 of 100 reads got no answer in 30 s. Before that fix 67 got none.

## Cause

The connections that carry results keep the link's queue full, and every reply passes through it. The simulated queue holds 1,000 packets, which is 12 s at this rate, and at 2 Mbit/s it was seen to hold twice its size, since it signals a loss and drops nothing.
By reading, a reply that needs a second round trip of TCP is then too late. It was not tried on a real link.

A trace showed where the queue came from. At 0.7 s the first results were late, so a quorum was asked at once about the member's whole reservation. That was 6 MB, or 49 s of the link. No result had arrived yet, so nothing showed that the link was slow.

## Fix

When a parcel is late and more than 64 transfers are under way, `LinkProbe` asks a quorum of executors for the tip, which they name at once even in a stall. The whole reservation is asked about at once only if an answer came within 4δ, or that executor has just answered a watch as quickly. Otherwise each executor is asked within its window.

A quorum has an honest executor, so on a link that keeps to δ the probe is back when the sample is, and the bound on the wait stands. A liar can only make a full link seem free, which is how every link seemed before.

## Cost

While receipts are late, a busy member receives five tips of about 1.5 kB in each deadline. A member that is over 200 ms from every executor gets hidden results a window at a time.

A narrow link that is idle when results turn out to be hidden, as after a stall, passes for free and is still sent five copies, once.

## Tests

`ReadsBehindBulksTest`, unchanged.
