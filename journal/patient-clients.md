# Clients that wait on a crowded machine

## The problem

With all nodes on 32 cores with AVX2 and 40 ms links, the usual wait at 15,000 a second was about 650 ms, with no fault. A client copies a parcel and leaves its disperser after 700 ms.
So most transfers went in 45 own lanes, whose many batches made the machine slower still. [The table](where-the-time-goes.md) has that run.

## The rule

A client whose own machine is crowded, by the gauge of [the half pace](half-pace.md), leaves an overdue parcel with its disperser for three deadlines. It waits longer while the disperser reports older parcels in order,
or has reported this one, but 3.5 s at most. It still asks more executors after one deadline. A crowded disperser keeps submissions for as long.

| Signal | Verdict |
|---|---|
| The disperser says that it is crowded | Rejected on paper: the suspect would set its own deadline |
| The seals' lag | Rejected on paper: the member's executor can fake it, and it does not show slow ordering |
| More than 2f holders say so | Sound, and it would serve clients on other machines too. It needs a new message, and was not built |
| **The client's own machine** | Built. No liar can fake it, though a flood on the same machine can cause it |

## Results

These are **one pair of runs each,** at 31/60/13 on 32 cores with AVX2, with every answer checked. They ran with a limit of 10 s in place of 3.5.

| Run | Without | With |
|---|---|---|
| Calm, 15,000 a second: late in a million | 73,234 | **2,137** |
| Its median; p99 | 750 ms; 2.8 s | 496 ms; 1.8 s |
| Its transfers in own lanes; the nodes' cores | 80%; 21.3 | 3%; 20.1 |
| The drill's restarts at 6,000: late; median; longest | 949,060; 4.6 s; 36 s, while the host withheld 88 CPU seconds | 896,867; 3.0 s; 21 s |
| The same at 15,000 | 977,702; 8.4 s; 70 s | 979,417; **17.2 s**; 75 s |

**A wrong guess:** we expected it to keep members on the shortcut through the restarts. It did not: nearly all transfers still went in own lanes, and the median at 15,000 was worse.
The limit was then cut to 3.5 s, so that a lying disperser alone cannot cause a wait of 5 s. That limit was not timed by itself.

## What it costs

On a crowded machine a paused or lying disperser now makes its members' transfers late, where it cost 700 ms. P19 says so. A second reader noted that the limit is tested only once in each deadline, and that under a genesis whose deadline is over 3.5 s a crowded disperser now drops submissions sooner. Neither was changed.
The rule should go once a client can tell a late ledger from a failed disperser in some better way.

This rule was replaced by [promised parcels](promised-parcels.md).
