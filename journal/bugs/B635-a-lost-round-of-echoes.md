# B635: a stall and a reset leave a deadline of 14 s on a perfect network

Found by a tester of earlier fixes, on real processes.

## How it showed

The links between seven orderers stalled for 7 s, and the connections were reset just as they came back. Two seconds later the network was perfect, but the view's deadline was still 12 to 14 s.
One paused orderer then stopped payments for that long. No answer was wrong. The fix of [B568](B568-a-jump-in-delay.md) had caused this.

## Cause

The round of echoes that spanned the stall stretched the deadline, and only the next round could take that back. Its requests were lost with the connections, and no new round could begin for ten seconds.

## Fix

While a slow round holds the deadline up, a peer whose link comes back is asked again, if it has not answered. If the round has been given up, a new one begins then, or at the next echo.
A round keeps its start and still needs more than f answers, so a liar that reconnects changes nothing that it could not change by answering.

## Cost

An orderer sends one more request for each link that comes back, and only while the deadline is stretched in this way. The repeated round includes the outage, so the deadline falls after two round trips. No message or format changed.

## Tests

`LostEchoesTest` failed before the fix with an outage of 800 ms, where the deadline stayed at 13.2 s. Its longer outages passed before too, and guard the round's expiry. `DelayJumpTest` is unchanged.

## Attempts to break it

By the fix's author. The original case was run again on real processes. In all four of its variants the deadline was 0.15 s two seconds after the heal, and no later payment took over 0.3 s.

In another tester's six outages the deadline fell within 3 s five times. Once, after 11 s, one orderer kept a deadline of 8 s, and payments waited 4 s. That was not repeated or traced.
