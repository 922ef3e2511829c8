# Links and hosts across epochs

A link's other end was a seat, fixed by genesis. [The design](epochs-design.md#links) needs two nodes in one seat, links that stay up
across a boundary, and clients that find the present by themselves. This entry says where the code departs from it, and why.
The options were weighed on paper, and only the chosen ones were built.

## Where keys become seats

| Option | Verdict |
|---|---|
| Layers address peers by key | Every tally would have to look up a role, and one that forgot would count a newcomer |
| A second network port, by key, under the membership machine | Clean, but the simulator's checkers, filters and liars, and every test of links, would see keys where they see seats |
| **Hosts rename their links in place, from a `Roster`** | Chosen. A `NodeId` is always the present holder, and a `Guest` is another type, so no existing tally matches one. The membership machine is an ordinary `Machine` around another |

A layer enters in place, with the same host. A new incarnation would have dropped every link, and made an executor load its ledger again.

`LinkRule` says who may send what, and how large. Real and simulated links both apply it, because [B780](bugs/B780-executors-frames-too-large.md)
was a frame that only real links refused. It at once showed one scenario that relied on an answer which no real link carries.

## Departures from the design

| The design | The code | Why |
|---|---|---|
| A notice every second on every link | None while the directory is empty. Otherwise on a change, and then after gaps that double from 250 ms to 8 s | 104 nodes with 150 links each would send 15,000 a second for ever. Silence also leaves a network that never changes as it was |
| Whoever has another hash asks | Three peers drawn at random every 50 ms, and each at most once a second | Asking all would send each node a hundred copies. Asking one would let each silent liar cost a deadline. With a third lying, one draw in 27 fails |
| The handover spreads by directories | Every node with the final block assembles it from the echoes in the notices | That saves a round trip. Clients still fetch it |
| *Ready* names a minute of the chain's time | It names the signer's minute, and both within 5 s of a change. A leader forgets it when the link closes | The machine needs no chain, and there is no gap between minutes. A stopped newcomer withdraws its charter at once |
| A starting node dials every address once | Every 500 ms a node tries one address that should have dialled it | 104 nodes that start together would double their handshakes. One attempt would also strand a node that moved during an outage |
| The later key dials | A leaver dials all that stay, and no node dials it | A third of each layer is 34 deleted nodes, which every newcomer would dial until the next epoch |
| The directory is one file beside the key | The operator's file is only read. The node writes its own in `mark/`, and copies the handovers to its disk | A key's folder may be read-only. With the copy no disk is ahead of its directory, so no layer has that case |
| The disk header gains the key | A record of its own has it, and a disk without one is the founder's | The header's layout, and the layers that write it, stay as they were |
| A node that knows no living peer needs its operator | It also asks a client that is an epoch ahead | Members' keys outlive nodes' keys, so their clients still get in |

## What an unknown key may cost

A dialer used to refuse every key but the expected one, or a faulty node could relay the handshake and hold a link in the dialer's name.
Reaching the present needs the opposite. So an unknown key is let through, but its link is closed after 30 s, and gives way to
one that is dialled by the signed address. A known node that answers in another's place is still refused.

A faulty node could sign a new address without end, and make everybody sync a file each time. Each peer therefore takes one move of a key in 10 s.

## On real processes

One run each at 4/4/4 and 1,000 transfers a second, on a busy machine, so the times are rough. Neither history had a violation.

| Run | Slowest transfer |
|---|---|
| Each whole layer replaced in turn, beside a kill, a pause and a wipe | 1.17 s |
| Three quarters of every layer at once, with a liar in each until just before the boundary, over 40 ms links, at a load average near 190 | 3.12 s at the boundary, and 2.24 s away from it |

## Not done

A node whose mark does not match makes no separate refresh of its directory before it asks for a fence. Peers in a later epoch drop its request
and send their notice first, so only retired keys can answer for an ended committee. Waiting for a quorum of another layer would have made
ordering depend on that layer.
