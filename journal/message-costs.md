# What each message can cost

[The threat model](../SECURITY.md#what-a-message-can-cost) has the limits that all messages share, and [the note on metering](metering.md) how they were chosen.
`MessageCostsTest` keeps this table complete.

*Its turn* means that nothing limits a message but its sender's turn on the main thread. A *shared rate* is split evenly among the peers that use it.
*The members' reads* share one background thread of an executor, and 256 MiB a second.

## What a message can cost

| Message | Who may send it | Worst cost to the receiver | What limits it |
|---|---|---|---|
| `Submit` | A member, to its disperser | 1,024 transactions checked in tasks; 4 MiB held | 4 tasks, in turn. 10 MiB may wait for each member, and 48 in all. One that sends an invalid transaction is checked apart for a minute |
| `Ordered` | A disperser, to its members' clients | 1,024 parcels marked. Under overload a false one delays their copies by a deadline, or by execution's lag | One for each parcel. After a false one, none counts for 10 minutes |
| `Store` | A lane's owner, to storage | 26 KB hashed and a signature checked on the main thread; then synced, acknowledged and forwarded | For each lane 64 unordered batches, 12 thin ones a second, and nothing for 10 minutes after a void one. Only its turn limits a false piece |
| `PiecesOffered` | A lane's owner, to storage | 32 headers hashed and looked up, and as many ids sent back | Its turn |
| `PiecesWanted` | A storage node, to a disperser or a member's client | 32 pieces sent again | One piece for each offer, made once a receipt deadline and on connecting |
| `LaneSuspended`, `LaneShared` | A storage node, to a member's client | One number replaced. If 21 say the first, late transactions go to the disperser; if the second, thin batches are rarer for 12.8 s | Its turn |
| `Acknowledged` | A storage node, to orderers | 27 headers hashed and held. A leader checks its signature, and builds its block again if that is false | 64 batches for each holder and lane, with spot checks beyond 256 that few others name. A forgery drops all of a holder's |
| `SignAlone` | An orderer, to storage | 32 acknowledgements signed on the main thread | 160 headers a second for each orderer. Each piece's answer is signed once |
| `Forwarded` | A storage node, to executors | 256 pieces held unchecked, and a batch checked in a task | Each holder's pieces of 20 MiB of batches, and 4,096 units of weight at most for each lane. A forger is ignored for a batch's lifetime |
| `PieceRequest` | A member, an executor or a storage node, to storage; storage, to an executor that has reported a void batch | 26 KB read in the background and sent; 512 KiB for a void batch | 16 MB/s for each executor and 8 for each other peer. Shared rates of 64 MB/s for executors, 96 for storage and 24 for members |
| `Pieces` | Storage, to executors and repairing storage nodes; an executor, to storage | If asked for, 512 KiB hashed. From an executor, one batch checked in the background | One answer for each request. Any other is dropped |
| `StripeRequest`, `StripePieces` | A storage node, to storage | 2 MiB read and sent, or hashed, in the background | The rates of `PieceRequest`. One answer for each request |
| `Repairing` | A storage node, to storage | The receiver repairs more slowly | Twenty Byzantine nodes slow it about tenfold |
| `SealRequest`, `Sealed` | A storage node asks an executor, which answers | One seal is sent, or its executors' signatures are checked in the background | Its turn. A storage node asks twice a second at most, and checks one answer for each request |
| `Proposal` | The view's leader, to orderers | A signature on the main thread, and one availability certificate checked in a task; about 100 KB held | The first in each view near the current one, and one check at a time for each leader. A larger certificate is refused unchecked |
| `OpeningProposal`, `RepeatedProposal` | The same | For the first, the members' and the ready signatures checked in a task; at most 256 KB held | The same |
| `Cast` | An orderer, to orderers | One signature check in a task, or two if it conflicts with another vote | One vote of each kind in each near view. Conflicts wait in the sender's queue of checks |
| `Certified` | An orderer, to orderers | 31 signature checks in a task | One check at a time and 128 waiting for each sender, and none for what is already held |
| `CertificatesRequest`, `BlockRequest` | An orderer, to orderers | 34 certificates or one block sent. Old ones are read from disk on the main thread | A shared rate of 32 MiB/s, in which old ones count eightfold |
| `BlockBody` | An orderer, to orderers | The block is hashed on the main thread | Its turn. Only the sender's last unasked block is held, and it is stored only once certified |
| `BlocksRequest`, `AncestorsRequest`, `HistoryRequest` | Anybody, to an orderer or an executor; for history, only an orderer to an orderer | Up to 5 MiB read in the background, and 1 MiB sent | Two requests for each connection, and two reads at a time. Shared rates of 16 MiB/s for members and 64 for nodes |
| `Blocks`, `Ancestors`, `History` | An orderer or an executor, to whoever asked | 4 MiB held, which can decode to 28, and hashed in a task with one finalization | One answer for each request. One is checked, one waits, and one of 512 KiB from each sender |
| `HeadersRequest` | Anybody, to an orderer or an executor | About 4 MiB read in the background, and 4,096 headers sent | The same one request, reads and rates as `BlocksRequest` |
| `Headers` | An orderer or an executor, to whoever asked | 4,096 headers held, and hashed in a task | One answer for each request. A reader keeps about 5,000 headers at most |
| `EchoRequest`, `Echo` | An orderer, to orderers | Four small fields, sent from memory if the link has room, or held | Its turn, and one answer for each request. It takes eleven orderers to stretch a deadline |
| `Notarized` | An orderer, to executors | One certificate checked in a task. If it holds, the block's batches are fetched and checked | Two checks at a time for each sender, each view once, and 65,536 units of weight in all |
| `TipRequest`, `StartRequest` | Anybody, to an orderer or an executor; to start, only an orderer to an orderer | One certificate or two, sent from memory | Its turn |
| `Tip`, `StartAnswer` | An orderer, or with a tip an executor, to whoever asked | Two certificates and three votes checked in a task | The request's nonce, and one check at a time for each sender |
| `Echoed` | An executor, to executors | One header hashed and held. The receiver may ask the sender for the block | 32 held for each peer. One that answers with junk is passed over for up to 2 s |
| `Attested` | An executor, to executors | Up to two signature checks on the main thread | One for each of 1,280 heights. A bad signature mutes its sender for 250 ms |
| `AttestationRequest` | An executor, to executors | One attestation, sent from memory | Its turn |
| `StopRequest`, `AdoptRequest` | A member, to an executor; a stop also to an orderer | Up to four signatures checked for each member, and the reports'. If enough members signed: a sync, a block read, and a signature | Members share 1,000 checks a second |
| `ChunkRequest` | An executor, to executors | 8 MiB read in the background and sent. Its height is pinned, which puts up to one copy of the register on disk | Three waiting and one pin for each requester, one task, and a shared rate of 48 MiB/s. A pin lapses after a minute |
| `Chunk` | An executor, to one that is in state sync | 8 MiB held, and checked in the background | Two open requests for each peer. The sender of a false answer is not asked again for 30 s |
| `ChunkBusy`, `ChunkCancel` | An executor, to executors | Another peer is asked; unsent parts are searched | One answer for each request; its turn |
| `Progress` | An executor, to orderers | One number is replaced, and a waiting proposal is judged again | Its turn. It takes five executors to change what is ordered |
| `Voided` | An executor, to storage | The node asks the sender for up to 512 KiB of proof, and checks it in the background | One proof a second from each executor, or one in 10 s from a liar. Only a proof suspends a lane |
| `Notice` | Anybody, an outsider too | One held for each link. An echo's signature is checked at once, and two *ready* signatures every 100 ms | Its turn. An outsider's link is read ten times a second |
| `DirectoryRequest` | Anybody, an outsider too | 256 KiB sent from memory | Shared rates of 256 KiB/s for outsiders, and 4 MiB/s for all others |
| `DirectoryPage` | Whoever was asked | 256 KiB decoded, and what is new in it checked on the main thread, up to the first forgery | One request a second to each peer, and none for 30 s after a forgery. A node moves once in 10 s |
| `Amend`, `AmendAnswer` | A member, to any node, which answers | 256 KiB held for each member, and its signatures checked on the main thread | A shared rate of 1,000 signatures a second |
| `EpochRequest`, `EpochConfirmed` | A client asks the storage nodes, which answer | One number sent or held | Its turn |
| `Watch` | A member, to an executor | 1,024 keys held or proven on the main thread. An old id costs up to 7 MB read twice, and an expired one a signature | 32,768 keys for each member, or eight times that while there is room, and a shared rate of 262,144 a second. Old ids go by the members' reads |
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
