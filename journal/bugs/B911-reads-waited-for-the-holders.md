# B911: reads waited a round trip for the holders every 30 s

Fixed. Found by `SteadyReadsTest.steadyRepliesDoNotMakeAFarLinkPassForAFullOne`, before any release.

A client that gets no recent header learns from the storage nodes that its epoch goes on. It asked them only once an answer was waiting, and
so again each time that their word expired. Over a round trip of 7 s, 58% of reads were answered in time, where the test demands 80%.

Renewing their word at half its age gave 79%, since the first answers still waited. The client now asks them whenever its header has been stale for 500 ms of calls.
