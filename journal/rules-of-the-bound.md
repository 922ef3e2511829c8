# The rules of the bound, in full

Each special case below answers one attack on [the bound on the wait](../docs/bounded-wait.md). This is how they stood in release 0.3.0.

## The rules

| Who | Rule | Parameters | Code |
|---|---|---|---|
| Client | A parcel goes to one disperser and is watched at one executor. If it misses the receipt deadline, the client disperses it in the member's own lane and asks five executors. It stays off the shortcut until nothing has been late for a moment, or for long if the disperser is to blame. If receipts go on being late in the own lane, it gives the disperser a trial at intervals, after a probe of one parcel if the lane still saves. | D; 2D to 8D; 30 s; 10 s | `TransactionOutbox`, `ShortcutChoice`, `RetryingSender`, `ReceiptWatcher` |
| | It makes no further copy until the chain has passed the last one's expiry. It keeps under way only what its reservation holds and as much as was lately answered. | | `RetryingSender`, `SendWindow` |
| | While seals lag, or it has a backlog although it gets its reservation, it narrows that window. While they lag by a whole deadline, or a reservation's depth waits in the client, it gives its executor D and not δ before it asks a quorum. | 3D/4; T + 6δ of the reservation; 8 s to widen | `TransactionOutbox`, `SendWindow`, `ReceiptWatcher` |
| Disperser | It cuts a batch every tick, or every second tick in a member's own lane, and whenever one is full. A client cuts less often while its receipts are slow. | T; 4 batches, or 2 for each of three processes | `Disperser`, `LanePace` |
| Holder | It takes a piece only over its lane's own link. Once a tick it syncs, and signs one acknowledgement for all lanes, which it sends to every orderer. | T; 27 batches | `PieceReceiver`, `Acknowledger` |
| | Each lane has its own quotas, and shares none. A void batch suspends its lane, once the holder has checked it. | 64 unordered; 12 thin a second; 10 minutes | `LaneQuotas` |
| | It forwards a lane's pieces to the executors only while the lane has no more unordered than its reservations explain, plus what it or the average member has lately had ordered. While blocks are over 8 s old, it forwards up to a block's weight. | D; 6 full batches; 2 s; 16 | `LaneQuotas` |
| Chain | A block may not overdraw a member's reservation and the spare together. | capacity; reservations; 2 s deep | `BlockBudget` |
| Leader | Batches within a member's share of the certificate come first, in the order in which they were paid for. | 3.7 kB a second; 1.5 s deep | `RoomReservations`, `BatchSelection` |
| | Other reserved batches follow, and the lane that has had least goes next. When execution is behind, the spare goes first. | one block's weight | `BatchSelection`, `BackPressure` |
| | Beyond the shared window it gives each of a crowd of lanes one full batch of its own window. The queue is then already longer than the bound allows for. | 32 lanes | `UnexecutedWeight` |
| | Lanes that flood fill no more than a third of the certificate, apart from one turn. | over 8 batches without a place | `BatchSelection` |
| | Once a large block has been late, blocks fill at most two thirds of the certificate for a lap. After two large ones that are not final, the next fills at most a third. | large is over a third | `CertificateLimit` |
| | A lane is billed for room in the certificate by the acknowledgements that the orderer has itself received, and never by what a leader made of them. | | `LaneUsage`, `CertificatePrices` |
| | It asks the holders of a dear batch to acknowledge it alone. So does every other orderer, before its turn comes. | over 5 kB, or 3 without a place; 8 batches a tick | `DearBatches`, `LoneAcknowledgements` |
| Voter | It votes for a block only once the block fits the windows of back-pressure. | 16,384; 32,768; each member's own | `BackPressure`, `UnexecutedWeight` |
| | A leader has 3δ from when its block is due. One that is absent, or proven to have equivocated, is skipped. Nobody leads twice within f + 1 views. | δ | `LeaderFailureDetector`, `ViewDeadline`, `LeaderSchedule` |
| | When a block is due, its leader is sent the parent, unless it was seen to vote for that. The leader sends the parent, and the certificates since, to each voter whose votes do not show that it has them. | | `ParentRelay` |
| Executor | It asks up to five peers that have echoed the next block for that block, at once. | | `PeerRelay` |

Genesis sets the capacity, the reservations, the dispersers, T and δ. [The ceremony](../docs/operations.md#the-ceremony) takes them as options.

## The deadline

A leader has 3δ. Failed turns alone never lengthen that, because a liar can spoil honest turns as well as its own, by keeping its block from
those who must build on it. When more than f turns have failed in two laps, an orderer times an echo from each peer (`DelayProbe`).
A peer is late if its echo takes over 2δ, with the last sync at each end, the peer's time to check a block and this orderer's time to check the votes. The time for a block leaves out the f leaders
whose blocks took longest. A peer is late too if a proposal that it says it has sent is still missing then.
It also counts if it says that more than f of its own peers are late.

An echo waits for no third party, so a liar can make only itself count. The deadline may stretch once more than f peers count. One of them is
honest, and so an honest message has taken longer than δ. With ten liars late, one honest orderer that is late is enough. The deadline then follows the
time that honest leaders take. It is 3δ again within a lap of turns being quick, and within four laps of the last late echo, whatever liars do.

The deadline doubles only while more than f views in a row have ended with no block notarized, in time or late. So stalling leaders cannot double it by prolonging a run of slow turns.
Nor can holders make the turns slow: at an orderer their links share one turn on the thread, which is about half of it at most while there is other work (`LinkScheduler`).

All that takes more than f turns, which is too long if each takes seconds. So when a view is notarized after its deadline, or is still open 2δ after it, an orderer also times how soon more than f peers
answer an echo (`EchoRounds`). Liars cannot move that time outside what honest links take. While it exceeds the deadline that the turns give, the deadline is 15/8 of it, and one round follows another.
Rounds begin at least 3δ apart. While a round holds the deadline up, a peer whose link comes back is asked again.

An echo does not show everything, such as a leader that is slow to build its block. So the deadline may also stretch when nothing has been finalized for two laps, and at least
32 turns. Every honest leader has then had a turn. It may then stay so for 32 laps, while turns are slow (`StretchGrounds`). No known attack stops the chain for that long, but that is tested and not proved.

## Back-pressure

Execution's queue is the weight that is ordered and has not run. A batch may be ordered if it fits one of three windows.

| Window | Who may use it | Size |
|---|---|---|
| The spare's | Any lane, drawing on the spare | The queue, with the batch, weighs at most 16,384 |
| The shared one | A member, within its reservation | The queue, with the batch, weighs at most 32,768 |
| The member's own | That member, within its reservation | Its own part of the queue is at most its bucket's depth, which is 2,800 in the standard genesis, and at most 16,384 |

So whoever leads, the queue weighs at most 32,768 and the own windows of the members that send. Fourteen hoarders can add 39,200 to the
32,768. No smaller total would do for a member's own window to be its own: 45 members with one full batch each already weigh 46,080.

A voter goes by the fifth fastest executor of 13, so four liars cannot lift a window. A leader goes by the ninth fastest. Five of those nine are
honest and tell every voter, so liars cannot make voters refuse an honest leader's block. Five executors make a seal, so a leader also believes
what five have said for a whole second, unless the last view failed. That can cost a view only while honest executors are over a second apart,
or while some are down and a voter has started since. A voter that has just started has heard nothing from an executor that is down. So after a failed view, and
whenever fewer than five executors have reported in the last four seconds, a leader counts only those that have. An orderer that has yet to read the queue back from its disk takes it to be full.
A block that does not fit is not invalid: the vote waits for the next report. An empty block always fits, so the chain goes on while execution is out.

## Room in the certificate

A certificate holds 40 kB, and a quorum's signatures take 2.6 kB of that. The batches of one tick share them, so an honest batch usually needs a few hundred bytes.
A batch's *price* is its header, and its part of the cheapest quorum of the acknowledgements that the orderer has itself received. A leader certifies it with that quorum,
so holders that sign each batch apart waste no room.

Each member's lane earns 3.7 kB a second, which is its equal part of a block in every second tick, and saves up 1.5 s of that. A certified batch that the lane can pay for gets the next
*place* in one queue, which every orderer keeps for itself and serves first when it leads. A batch keeps its place when it misses the block of its tick, and so becomes dear.
A batch that is ordered without a place is paid for then, from its lane's savings, so a lane that takes more than its share has none, whichever leaders it shows its batches to.

Other batches take turns at the room that is left. A lane with more than eight of them *floods*: it gets no places, those that it has are not served, its batches make no others cheaper, and it has little room beyond the first third of the certificate,
because a full block takes several round trips to send. Liars can choose not to flood, and can then fill blocks, but only behind the places.

A member can be over its share through no fault of its own: if no other lane has batches in its ticks, or if liars scatter junk among the honest holders. Its other batches then take turns.
If both hold, one batch could need over a third of the certificate. So when a waiting batch is *dear*, which is over an eighth of the certificate with nobody to share it,
each orderer asks its holders to acknowledge it alone (`SignAlone`). The forty honest holders answer, and it then needs about 3 kB whatever the liars do. An orderer gives at most
eight turns a tick, and the lane whose last turn is longest ago goes first. A turn asks about the lane's newest dear batch, and each answer also names up to fifteen of the lane's batches before it.
A member's lane also gets a turn when two of its batches wait without a place, however cheap each is. They then share one quorum of signatures, and [count as one](bugs/B640-two-processes-behind-full-blocks.md#the-second-fix) towards a flood.

## The argument

1. **The shortcut costs at most D.** Every late parcel is copied, whoever failed. Blame decides only how soon the shortcut is tried again.
2. **Cutting: 2T.** The client's next batch leaves within two ticks. It cuts less often only while four batches are unanswered, and a transfer that waits for that reason
   arrived later than those. Each of three processes cuts every fourth tick, which keeps their lane within the holders' quota and makes this step 4T.
3. **Certifying: T + 2δ.** Forty honest holders get their pieces within δ. None can be over the lane's quota, which only the member uses.
   Each acknowledges at its next tick, and every honest orderer has all forty within δ more. So every honest leader can certify the batch,
   whatever the other twenty holders do.
4. **Reaching an honest leader: T + 4kδ.** A block is due a tick after the last. A faulty leader's view ends at most 3δ after that, and the
   votes to nullify take δ. A late block earns the next leader no more time, so the tick is paid once.
   If a liar kept its block or the notarization from anybody, honest orderers relay both unasked, in time for the next leader's 3δ.
5. **Ordering: 3δ.** The honest leader includes the batch, because it is within a reservation and a window that nobody else can draw on, and has [a place](#room-in-the-certificate)
   that no later batch can take. Proposal, notarization and finalization take δ each. After a long run of faulty leaders the places take several blocks, oldest first.
   That these stay within the bound is [measured](bugs/B240-room-in-the-certificate.md#tests), not proved. Nor has the sum a term for a dear batch,
   which was measured to cost about a tick, and 0.6 s if every lane has them.
6. **Reaching the executors: 5δ.** The block takes δ to reach five honest executors, and their echoes take δ. One that lacks the block asks them for it, which
   takes 2δ, and its own echo takes δ. The five have meanwhile fetched the pieces that were not forwarded, in 2δ. If fewer get the block or the pieces,
   they ask more orderers or holders after a few δ, which the bound leaves to execution's share.
7. **The receipt: 4δ.** Attestations take δ. One of the five executors that are asked about a late parcel is honest and proves that it ran,
   which takes δ, and asking for the rest of the parcel takes 2δ.
