# Metering what peers ask for

## The problem

A reading of the code found three requests that were cheap to send, dear to answer, and charged wrongly or not at all.
Going through every message found others. Most limits were also set for each peer, so fourteen hostile members got fourteen
times what had been judged bearable for one.

## What was found

Each was measured first, by a test that then failed. All but the last ran in the simulator, which has five members, so
"members" means four. The simulator counts bytes and messages truly, but work takes no time in proportion to its size there.

| What a peer did | Before | Now | Test |
|---|---|---|---|
| Four storage nodes each sent ten headers a second that claimed a full batch and brought one byte | An honest disperser had 41 of 60 full batches signed | All 60 | `FloodingTest` |
| A member watched 64 old ids of one block of 90,000 results (5.1 MB) | 333 MB read: the block once for each id, and once more | The block is read at most three times (asserted with 6,000 results) | `CostlyRequestsTest` |
| Members watched old ids without end | 2.4 GB read in about a second | Under 200 MB, on one thread, and another member is answered within 200 ms | the same |
| Members asked an executor 400 times in 100 ms for evidence of 2 MiB | All 400 were read and sent, on the main thread | Under 12 in a second, read in the background | the same |
| Members sent lookups without end | 33,872 answered in a second. At the 24 µs that [one may take](bugs/third-review.md), that is four fifths of the main thread | At most 10,500 | the same |
| Members watched 1,024 recent results again and again | 1,024,000 proofs in a second, on the main thread | At most 573,000 in the first second, bursts included | the same |
| One executor asked for large chunks without end | An honest learner got 21 small chunks in 2 s | Over 100 | the same |
| A member with 64 connections asked an orderer for the chain | Another member waited 4.3 s for its answer | Under 50 ms | `ServingTest` |
| Twenty storage nodes asked an orderer for the chain | 309 MB in a second, encoded on the thread that votes | At most 80 | the same |
| A member sent dear messages over 24 connections, on real sockets | 24 were handled between two of the node's own events | At most 3 | `LinkLimitsTest` |

The figures under "Now" are what the tests assert. Three more charges were too low, by reading alone, and have no test of their
own. A bridge of headers was charged for its headers, although whole blocks are read for it. A feed was charged by its entries,
although each may need a page of its own. A page of accounts was charged by its size, however far it had to be wound back.

## What was chosen

Three small classes in `protocol.limit` replace the executors' allowances for each tick, the teacher's budget and the orderers'
budget. `SharedRate` gives each peer a `TokenBucket`, and splits one rate among the buckets that are not full. `FairScheduler`
queues jobs behind such a rate. Tasks read through a `MeteredDisk`, so the charge is what was read and no estimate.

| Option | Why not |
|---|---|
| A rate for each peer | The total grows with the number of attackers. A rate that is safe times 34 is too slow for an honest peer that is alone |
| One bucket for all, with a fair queue before it | A modest peer waits until the last greedy peer's debt is paid. An executor at the tip would wait for every megabyte sent to a liar |
| Charging an estimate beforehand | The cost of an old id is not known until the index has been read, and a wrong estimate was the cause of several of these |
| Storing results in pages, so that one receipt reads little | It is the better cure for old ids, but it changes the data on disk. An honest member that asks for receipts scattered over full blocks now gets about nine a second from each executor (computed) |

A shared rate can be overdrawn by one job for each peer, so jobs are bounded as well. The work for old ids stops after 4 MiB of
searching and 4 MiB of proving, and puts the rest back.

## A wrong guess: one turn for all nodes

The links first gave all nodes together one turn, as they now give all members. Two small networks then ran side by side, before
and after the change, on twelve cores of a machine that was overloaded several times over. The mean time to disperse a batch rose
from 102 to 441 ms in one run, and from 71 to 111 ms in another. The nodes' links carry the ledger's own work, and they had lost
their weight against everything else. So each node keeps a turn of its own, and [a flood from faulty nodes](../SECURITY.md#what-a-message-can-cost)
still slows its receiver.

With that undone, the same comparison was run twice more at 8,000 transfers a second, with a load average over 200 on 32 cores.
Dispersal took 31 and 42 ms, against 28 and 45 before the change. The median wait for a transfer was 608 and 893 ms, against 541
and 876. The median read was slower: 45 and 147 ms, against 33 and 83. On so busy a machine these show only that nothing collapsed.

## Not measured

The rates were chosen from the costs in earlier journals and from what honest load needs. None has been run at full size, or with
fourteen hostile members on real machines.

## Each message's cost in 0.5.0

Work is charged after it is done, by what was really read or sent. A *shared rate* is split evenly among the peers that use it, and a member's connections count as one peer.
So fourteen greedy members cost no more than one. The *main thread* runs the node's state machine. [Parameters](../docs/parameters.md) has the queues' exact sizes at the standard capacity, and [the journal](metering.md) the measurements.

**Every message** is decrypted and decoded on the main thread, where senders take turns of about a millisecond, or one frame. Each node has a turn, and all members share one.
At an orderer all storage nodes share one too. Below, *its turn* means that nothing else limits a message.

A frame has at most 4 MiB and 8,192 fields, or 64 KiB from a member or a storage node to an orderer. A member has at most 64 connections. A new one replaces any that has left a ping unanswered for 10 s, or else one of the process that has the most, if that is over eight. Otherwise it is told why it is refused. All retired keys together have as many, which are *outsiders*, with frames of 256 KiB. Each peer holds at most 16 MiB in transit,
all together 96 MiB, and one that has not proved who it is 80 KiB. A message from the wrong kind of peer is dropped. An observer counts as a member that may only read.

| Message | Who may send it | Worst cost to the receiver | What limits it |
|---|---|---|---|
| `Submit` | A member, to a disperser | 1,024 transactions checked in tasks; 4 MiB held | 4 tasks, in turn. 10 MiB may wait for each member, and 48 in all. Other dispersers' members are taken only as the next choice or on advice, and are held to their reservations, and to 16 MiB together. One that sends an invalid transaction is checked apart for a minute |
| `SubmitReply` | A disperser, to a client that has handed it parcels | 1,024 parcels marked, or moved to another disperser. A false promise delays their copies [by a limited time](../docs/bounded-wait.md#the-shortcut) | Two for each parcel. A parcel moves at most three times |
| `Store` | A lane's owner, to storage | 26 KB hashed and a signature checked on the main thread; then synced, acknowledged and forwarded | For each lane 64 unordered batches, 12 thin ones a second, two acknowledgements a second once it has a backlog, and nothing for 10 minutes after a void one. Only its turn limits a false piece |
| `PiecesOffered` | A lane's owner, to storage | 32 headers hashed and looked up, and as many ids sent back | Its turn |
| `PiecesWanted` | A storage node, to a disperser or a member's client | 32 pieces sent again | One piece for each offer, made once a receipt deadline and on connecting |
| `LaneSuspended`, `LaneShared` | A storage node, to a member's client | One number replaced. If 21 say the first, late transactions go to the disperser; if the second, thin batches are rarer for 12.8 s | Its turn |
| `Acknowledged` | A storage node, to orderers | 27 headers hashed and held. A leader checks its signature, and builds its block again if that is false | 64 batches for each holder and lane, with spot checks beyond 256 that few others name. A forgery drops all of a holder's |
| `SignAlone` | An orderer, to storage | 32 acknowledgements signed on the main thread | 160 headers a second for each orderer. Each piece's answer is signed once |
| `DeferAcknowledgements` | An orderer, to storage | The acknowledgements that were kept back from that orderer are sent | Each is kept back and sent only once |
| `Forwarded` | A storage node, to executors | 256 pieces held unchecked, and a batch checked in a task | Each holder's pieces of 20 MiB of batches, and 4,096 units of weight at most for each lane. A forger is ignored for a batch's lifetime |
| `WantForwarding` | An executor, to storage | One flag set. That executor gets all of this node's pieces, or none | Its turn, and the lanes' quotas |
| `PieceRequest` | A member, an executor or a storage node, to storage; storage, to an executor that has reported a void batch | 26 KB read in the background and sent; 512 KiB for a void batch | 16 MB/s for each executor and 8 for each other peer. Shared rates of 64 MB/s for executors, 96 for storage and 24 for members |
| `Pieces` | Storage, to executors and repairing storage nodes; an executor, to storage | If asked for, 512 KiB hashed. From an executor, one batch checked in the background | One answer for each request. Any other is dropped |
| `StripeRequest`, `StripePieces` | A storage node or an executor, to storage | 2 MiB read in the background and sent. If asked for, 256 pieces or 90 KB hashed | The rates of `PieceRequest`. One answer for each request |
| `Repairing` | A storage node, to storage | The receiver repairs more slowly | Twenty Byzantine nodes slow it about tenfold |
| `SealRequest`, `Sealed` | A storage node asks an executor, which answers | One seal is sent, or its executors' signatures are checked in the background | Its turn. A storage node asks twice a second at most, and checks one answer for each request |
| `Proposal` | The view's leader, to orderers | A signature on the main thread, and one availability certificate checked, in a task if the block has over 8 kB; about 100 KB held | The first in each view near the current one, and one check at a time for each leader. A larger certificate is refused unchecked |
| `OpeningProposal`, `RepeatedProposal` | The same | For the first, the members' and the ready signatures checked in a task; at most 256 KB held | The same |
| `ProposalPiece` | The view's leader or any orderer, to orderers | 4 KB hashed and held. The receiver's own piece is sent to 29 peers. Eleven are decoded, and up to eleven signatures checked, on the main thread. The block is stored | Two from each orderer in each near view, and the leader's first. Only the sender's own piece counts |
| `Cast` | An orderer, to orderers | One signature check, or two in a task if it conflicts with another vote. A vote to nullify may be answered with two votes and two certificates | One vote of each kind in each near view. Conflicts wait in the sender's queue of checks |
| `Certified` | An orderer, to orderers | 31 signature checks, in a task after the first two certificates of a view | One check at a time and 128 waiting for each sender, and none for what is already held |
| `CertificatesRequest`, `BlockRequest` | An orderer, to orderers | 34 certificates or one block sent. Old ones are read from disk on the main thread | A shared rate of 32 MiB/s, in which old ones count eightfold |
| `BlockBody` | An orderer, to orderers | The block is hashed on the main thread | Its turn. Only the sender's last unasked block is held, and it is stored only once certified |
| `BlocksRequest`, `AncestorsRequest`, `HistoryRequest` | Anybody, to an orderer or an executor; for history, only an orderer to an orderer | Up to 5 MiB read in the background, and 1 MiB sent | Two requests for each connection, and two reads at a time. Shared rates of 16 MiB/s for members and 64 for nodes |
| `Blocks`, `Ancestors`, `History` | An orderer or an executor, to whoever asked | 4 MiB held, which can decode to 28, and hashed in a task with one finalization | One answer for each request, and an executor takes one false offer from each orderer in 2 s. One is checked, one waits, and one of 512 KiB from each sender |
| `HeadersRequest` | Anybody, to an orderer or an executor | About 4 MiB read in the background, and 4,096 headers sent | The same one request, reads and rates as `BlocksRequest` |
| `Headers` | An orderer or an executor, to whoever asked | 4,096 headers held, and hashed in a task | One answer for each request. A reader keeps about 5,000 headers at most |
| `EchoRequest`, `Echo` | An orderer, to orderers | Four small fields, sent from memory if the link has room, or held | Its turn, and one answer for each request. It takes eleven orderers to stretch a deadline |
| `Notarized` | An orderer, to executors | One certificate checked in a task. If it holds, the block's batches are fetched and checked | Two checks at a time for each sender, each view once, and 65,536 units of weight in all |
| `TipRequest`, `StartRequest` | Anybody, to an orderer or an executor; to start, only an orderer to an orderer | One certificate or two, sent from memory | Its turn |
| `Tip`, `StartAnswer` | An orderer, or with a tip an executor, to whoever asked | Two certificates and three votes checked in a task | The request's nonce, and one check at a time for each sender |
| `Echoed` | An executor, to executors | One header hashed and held. The receiver may ask the sender for the block | 32 held for each peer. One that answers with junk is passed over for up to 2 s |
| `Attested` | An executor, to executors | Up to two signature checks on the main thread | One for each of 1,280 heights. A bad signature mutes its sender for 250 ms |
| `AttestationRequest` | An executor, to executors | One attestation, sent from memory or, while it waits for a recovery, by one read of the disk | Its turn |
| `StopRequest`, `AdoptRequest` | A member, to an executor; a stop also to an orderer, and between executors | Up to four signatures checked for each member, and the reports'. If enough members signed: a sync, a block read, and a signature | Members share 1,000 checks a second |
| `ChunkRequest` | An executor, to executors | 8 MiB, or 14 at the greatest capacity, read in the background and sent. Its height is pinned, which puts up to one copy of the register on disk | Three waiting and one pin for each requester, one task, and a shared rate of 48 MiB/s. A pin lapses after a minute |
| `Chunk` | An executor, to one that is in state sync | As much held, and checked in the background | Two open requests for each peer. The sender of a false answer is not asked again for 30 s |
| `ChunkBusy`, `ChunkCancel` | An executor, to executors | Another peer is asked; unsent parts are searched | One answer for each request; its turn |
| `Progress` | An executor, to orderers | One number is replaced, and a waiting proposal is judged again | Its turn. It takes five executors to change what is ordered |
| `Voided` | An executor, to storage | The node asks the sender for up to 512 KiB of proof, and checks it in the background | One proof a second from each executor, or one in 10 s from a liar. Only a proof suspends a lane |
| `Notice` | Anybody, an outsider too | One held for each link. An echo's signature is checked at once, and two *ready* signatures every 100 ms | Its turn. An outsider's link is read ten times a second |
| `DirectoryRequest` | Anybody, an outsider too | 256 KiB sent from memory | Shared rates of 256 KiB/s for outsiders, and 4 MiB/s for all others |
| `DirectoryPage` | Whoever was asked | 256 KiB decoded, and what is new in it checked on the main thread, up to the first forgery | One request a second to each peer, and none for 30 s after a forgery. A node moves once in 10 s |
| `Amend`, `AmendAnswer` | A member, to any node, which answers | 256 KiB held, nine times at most for each member, and its signatures checked on the main thread | A shared rate of 1,000 signatures a second |
| `EpochRequest`, `EpochConfirmed` | A client asks the storage nodes, which answer | One number sent or held | Its turn |
| `Watch` | A member, to an executor | 1,024 keys held or proven on the main thread. An old id costs up to 7 MB read twice, and an expired one a signature | 32,768 keys for each member, or eight times that while there is room, beyond which its oldest are dropped. A shared rate of 262,144 a second. Old ids go by the members' reads |
| `Read`, `Lookup` | A member, to an executor | 4,096 records, proven on the main thread | 2,048 waiting for each member, and a shared rate of a million leaves a second |
| `FeedRequest`, `ChainRequest` | A member, to an executor | 1,024 entries proven in the background, from about 20 MB read | 256 waiting for each member, and the members' reads |
| `SpanRequest` | A member, to an executor | 3.3 MB read in the background and sent | As for `FeedRequest` |
| `LeavesRequest` | A member, to an executor | 1,024 records, proven on the main thread | As 65 of `Read` |
| `ListRequest` | A member, to an executor | 65,536 accounts read on the main thread, and a signature | 256 waiting for each member, or eight times that while there is room, and a shared rate of 4 million accounts a second |
| `KeyLogRequest` | A member, to an executor | One record proven on the main thread, and 1.3 MB read in the background and sent | 256 waiting for each member, and the members' reads. The newest pages come from memory, at 32 MiB a second in all |
| `RefusalsRequest` | A member, to an executor | 1,024 records and 65,536 results, about 4 MB, read in the background, and 512 refusals sent | Four waiting for each member, and the members' reads |
| `Refusals` | An executor, to a member's client | 512 refusals held | One page from each executor for each open request. A page is believed once five have sent the same |
| `RootsRequest` | A member, to an executor | 2,048 attestations read in the background and sent | Four waiting for each member, and the members' reads |
| `RecordsRequest` | A member, to an executor | 256 records proven on the main thread | One request kept for each connection, and a shared rate of 8,192 records a second |
| `EvidenceRequest` | A member, to any node; a node, to an orderer | 512 KiB read in the background and sent | Eight waiting for each peer, and a shared rate of 8 MB/s |
| `StatusRequest` | Anybody, to any node | The node's metrics are copied, and its own entries under `/proc` read, on the main thread | Its turn |
| `StateRequest`, `OwnState` | Anybody may ask any node; a node answers | The name of one state is sent or kept | Its turn |
| `Outcomes`, `Absent`, `Displaced`, `Found`, `Feed`, `Chain`, `Span`, `Listed`, `Leaves`, `KeyUses`, `NotIndexed`, `Status`, `Roots`, `Records`, `Reported`, `NonceGiven`, `EvidenceItem` | A node, to a member's client | The client decodes up to 80 MB, and checks the proofs | One reply for each request. Unchecked replies hold 20 MiB for each executor, and 100 in all. Unasked ones are read at 2 MiB/s |

*The members' reads* share one background thread of an executor, and 256 MiB a second. These limits still leave something to an attacker:

- Nodes that flood a link slow its receiver, since 34 faulty nodes take 34 turns for each of the receiver's own.
- A holder that withholds or forges its plain piece keeps executors from checking that batch before it is ordered.
- A holder can keep about 280 invented headers in an orderer's memory, and 64 for each lying lane. The orderer's heap allows for that.
- A holder that connects again is sent up to 32 pieces again by each disperser.
