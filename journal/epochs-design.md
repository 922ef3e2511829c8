# Epochs: changing members, nodes, keys and software

**This is the design, as it stood before anything was built.** [The manual](../docs/epochs.md) says what exists. The rules of the boundary, of its
fence and of the hand-over of data are [checked by Spin](../testing/spec/README.md#epochs) on four nodes. The rest is argued only, and all times are
estimates. [The journal](epochs.md) says what else was considered, and how the design was attacked. Figures are for the standard network.

## In short

1. A **charter** is the whole configuration of one epoch. An **amendment** is the next charter with the members' signatures,
   and it needs those of more than two thirds.
2. Its **newcomers** catch up, and its nodes sign that they are **ready**.
3. The orderers finalize one **opening block**, which holds the charter. It is to the new epoch what block 0 is to the first.
   That block and its finalization are the **handover**, and anybody can check it.
4. Whoever has checked the handover starts afresh in the new epoch. A node signs and listens in one epoch only, so batches
   that were under way are dropped, and clients send their transactions again. Heights, time, state and the id window go on.
5. A node is **complete** once it holds all that came before the opening block. When enough are, the **leavers** may stop and delete.

A *seat* is a place in a committee. A newcomer is a node that the new charter names and the old one does not, and a leaver is the
reverse. A node is its key: a machine with a new key is a newcomer, and starts with an empty disk.

## What it assumes

- Each committee has at most f faulty seats, from its handover until its leavers may retire. So leavers still count for a while.
  A node that has lost its data counts as faulty until it has that again. So does a vacant seat, although it can only cost progress.
- Less than a third of the members' governance keys are in the wrong hands, and the others sign no charter that they have not read.
  A third of the members, by refusing or by losing their keys, can keep everything as it is.
- The present orderers can still finalize a block. An amendment cannot rescue a ledger whose ordering has halted. It can replace
  any number of dead storage nodes or executors, as long as every ordered batch can still be rebuilt.
- Leavers erase their keys. Nobody can check that, so [a section below](#what-retired-keys-can-forge) says what follows if they do not.

## Charters

Genesis holds the terms of epoch 0, and the network's hash serves as that charter's hash. Each member has a **governance key**,
which stays offline and signs nothing but charters, because its client key sits on a gateway. An amendment is no
transaction. The orderers decide between rivals, and every other node and every client checks the winner again.

Anybody may draft an amendment, which is a file. Each member takes that file, genesis and the handovers to the machine that has its
governance key. The command there verifies the handovers, makes the checks below, and works out for itself how the two charters differ.
It says that in plain words, with the faults that each layer will survive, before it signs. A draft carries no description to be believed.

| To | The charter |
|---|---|
| Replace or rekey a node | gives its seat a new key |
| Expel a node | makes its seat vacant |
| Resize ordering or execution | adds seats at the end, or drops them there. Storage keeps its size, since its seats number the pieces |
| Admit a member | adds it at the end. An index is never reused |
| Rotate a member's keys | gives it new ones |
| Remove a member | clears its governance key. It also clears the client key, or names a new one for whoever takes over its accounts |
| Change capacity, reservations, limits or dispersers | changes its parameters |
| Upgrade | raises the protocol version |

The timing stays in genesis. A wider id window would revive ids that were forgotten.

Every signer and every node makes the same checks, and refuses an amendment with the first reason that applies:

| Reason | The check |
|---|---|
| `other-network` | It names this network. |
| `stale` | It names the next epoch, and the digest of the present epoch's opening block (block 0 in epoch 0). So it cannot be signed ahead of its turn, and its signers vouch for all history up to that block. The chain has not passed its deadline. |
| `forged` | Every signature is valid, under a governance key of the present charter. |
| `bad-members` | No member is dropped from the list, there are at most 255, and at least one has a governance key. Each seat that is not vacant belongs to such a member. |
| `bad-key` | Each key either stays exactly where it was, or has never been in any charter. No key appears twice, and no new one is of small order. |
| `unsafe-layer` | Each committee has 4 to 255 seats, of which at most f are vacant. Storage has as many as before. No member has more than f seats of a layer, unless it was already over by as many. |
| `bad-version` | The version is the present one or the next. A charter that raises it changes no seat, since a leaver that lacked the version would stop before it had handed over. |
| `bad-parameters` | The parameters are valid as in genesis, except that a member without a client key has no reservation. No member's disperser is a vacant seat. |
| `too-few-signatures` | More than two thirds of the present members that have a governance key signed it (31 of 45). |

**Whoever verifies a handover makes only four of these checks:** `other-network`, `stale`, `forged` and `too-few-signatures`.
The others guard against mistakes. They cannot guard against members and orderers who all agree, and a client that judged one of them
differently could never follow the ledger again. A node that does not know the version skips `bad-parameters`, and is never ready.

Any number of seats may change at once, and safety does not depend on how many. Changing at most f is still wise: a mistake that
all the newcomers share then costs nothing, and a node that slept through the change still knows somebody to ask.

## Links

Today a link's other end is a seat. While a seat changes hands it has two nodes, so the other end becomes one of these:

| The other end's key is | It may |
|---|---|
| In the present charter | Do all that it does today |
| A newcomer's, in the pending charter | Fetch blocks, pieces, state and attestations, as its layer does. Nothing that it signs is counted, apart from *ready* |
| A leaver's, in the charter before | Answer requests for blocks and pieces. It may fetch none, so an expelled key reads nothing more |
| In an older charter only, or unknown on a connection that this end dialled | Exchange notices and directories at a low rate, as all the others may too |

When a node enters an epoch, it sorts its open links anew, and closes only those that have lost their rights.

**Every message names its sender's epoch, and a message of another epoch is dropped without blame.** Only notices,
directories, amendments and an operator's queries are exempt. So no rule of any layer has to think of two epochs' messages.
When the two ends of a link first find themselves in the same epoch, each does what it does for a new connection: it repeats its votes,
acknowledgements, offers of pieces, requests for blocks, parcels or watches.

Every node and client keeps a **directory**: the handovers, the pending amendment, and the addresses of the present nodes, the
newcomers and the leavers. All of it proves itself. It is one file, which a node keeps **beside its key** and not with its data, so a node
that loses its disk still knows its epoch and where its peers are. The same file is what a newcomer or a signer is given.

A node sends a **notice** over each link when the link comes up, when the notice changes, and every second. The notice has the node's
epoch, a hash of its directory, its ready signature if it has one, and whether it is complete. Whoever has another hash asks for the
sender's directory, and takes what is newer in it. Clients do so too, and dial the newcomers before the boundary.

**Addresses** are in no charter. A node that moves signs its new address under a higher serial number, and its peers pass that on.
Of two nodes, the one whose key came later dials. A node that starts also dials every address that it knows, once, to give its own and to
learn what it has missed.

The last row of the table is how a client gets from the genesis file to the present, after every founding key has gone. It needs one
address that still leads to a node: one from genesis, one that it has learnt since, or one that its operator gives it. So does a node that
has been away until it knows no living peer, since it takes the newcomers that dial it for strangers.

## Getting ready

A member's client submits the amendment, with whatever signatures it has, to every node. A node remembers the last one that each member
submitted, and adds up the signatures on each charter, so it can say who has yet to sign. It keeps those in memory, and passes none on.

Of the amendments that have enough signatures, a node keeps only the one with the latest deadline, or among those the highest hash.
That one is **pending** until it is enacted, is overtaken or passes its deadline.

A newcomer links to the nodes of both charters, and catches up as a node that has lost its disk does today. So an orderer takes a fence
from the present committee. A storage newcomer first asks its seat's present holder, which costs a twentieth as much as rebuilding, and
checks each piece against its root. It fetches the oldest first.

A node of the pending charter signs **ready** when it can run the charter's version, has links to n − f of each new committee, and:

| Layer | It also |
|---|---|
| Ordering | has the status `ready`, so it is past any fence and has synced the whole chain |
| Storage | has followed the chain to the tip, owes no piece, and is [complete](#handing-over-the-data) in the present epoch. It may lack later pieces, since under load it might never catch up with those that are not sent to it |
| Execution | has the status `ready`, a state root that matches a seal, and a heap that is large enough for the new parameters |

**A ready signature names one minute of the chain's time,** and counts only for an opening block of that minute. So a faulty leader cannot
save up signatures, and enact a charter whose newcomers have since been taken down.

An opening block needs *ready* from n − f of each new committee, and from **every node of which the charter asks something new**. Those are
the newcomers, or all nodes if it raises the version. Liars can claim to be ready, so with fewer the honest ones might be too few to
go on. Any one of those nodes can therefore hold a charter up. `status` names it, and the members can sign another charter without it.

A member's signature cannot be taken back. The members withdraw an amendment by stopping one of its newcomers, which takes effect within
the minute, or for good by enacting any other charter, even one that changes nothing.

## Ordering

Epoch *e* has the views from *e* · 2⁴⁰ on. Its opening block has exactly that view in its header, whichever view of the old epoch
votes on it, and its first leader has the view after. So a view names its epoch, and the fence and the watermark stay single numbers.

### The old epoch

1. A leader proposes the opening block at once when it has a pending charter and the ready signatures for it.
2. Voters check those, the charter, and that the block's time is not past the deadline. The rules for its parent, its time and its
   reservations are those of any empty block.
3. **The opening block has no descendants in the old epoch.** Where a leader would extend it, it proposes that same block again.
   Voters then check only that an earlier view notarized it, and that every view since was nullified. They do not judge it again,
   since they might refuse the only block that can still become final.
4. **Nobody enters on a notarization.** If that view is also nullified, a later leader may pass the block by, or propose a rival.
5. A finalization commits the block and its ancestors, and makes the handover. Several views may finalize the block, and any of those
   finalizations will do.

### Entering

An orderer that has checked a handover does this, in order:

1. It adds the handover to its directory, and syncs that.
2. It stops signing in the old epoch.
3. In one sync it stores the opening block and raises its watermark to that block's view. **If its fence is above the view of the
   opening block's parent, the same sync records a loss.** A loss that was already recorded stays.
4. It starts Simplex afresh from the opening block, as after a restart: with no votes, acknowledgements or answers, and with the
   rollback check. The handover counts as the certificate of the opening block's view.

A node that is several epochs behind takes the handovers in turn, and makes the rollback check in the newest. **The rollback check asks
that epoch's committee, and counts only answers from nodes that are in that epoch.** A disk that is behind the directory is no loss,
and takes the handovers in the same way. With a disk that is ahead of it, the node first gets the missing ones from its peers.

The new epoch's first block is due at once, for its voters as for its leader. A block names only batches of its own epoch, so a voter
needs nothing older than the opening block. Leaders are shuffled by the network's hash and the view, as today. The charter's hash
has no part in it, or whoever drafts a charter could try deadlines until ten liars lead first. A vacant seat is an absent leader.

The opening block carries the reservations over. A deficit that is deeper than its member's new bucket stays as a debt, and a new
member's bucket starts full. So no change of charter refills a bucket, and the bound on the executors' heap still holds, taken with
the greatest capacity, and each member's greatest reservation and limits, in any charter so far.

### Why the fence holds

A node may have voted in an epoch of which its peers have not yet heard, and then lost its disk. Those peers give it a fence in the
old epoch, which says nothing of the new one.

Say that the handover existed before the loss. Its finalization was in a view above that of the opening block's parent, P. Its voters
had stored a certificate of P or later, and one of them that is honest is among those who answer. So the fence is at least P + 2.
A node whose fence is at most P therefore lost its disk before the epoch ended, and has signed nothing in the next. Every other
fenced node takes a new fence from the new committee. That costs nothing extra in faults, since a node whose fence is above the
epoch's last ordinary block was not yet `ready`.

The argument trusts the old committee. A thief with its retired keys could answer for it, and so a node never asks a committee
older than its directory's. `node replace` must be given the newest directory. A double vote then takes both
a stale file and a retired committee that is beyond its f faults.

## Storage

**A batch belongs to one epoch,** which its header names. Its disperser and its holders sign under that epoch's charter, and only a
block of that epoch may order it. So a certificate is always judged by one committee, its holders' indices mean that committee's
seats, and its batches' work is judged under one version.

- A holder enters an epoch as soon as it has checked the handover, without waiting to follow the chain that far. It then takes and
  acknowledges pieces of that epoch only. Quotas start afresh, and a lane that was suspended stays so unless its key has changed.
- A disperser forgets all that it holds, since its clients send again.
- Unordered pieces are deleted by their expiry, as they are today.
- A node owes a piece only if the certificate has its own key's signature. Its seat's index is not enough.
- Readers ask the seat's present holder, and also its leaver while that is linked. The two count as one piece.

## Handing over the data

A certificate may rest on exactly 20 honest pieces, so even one departure can lose a batch. Ready is no cure, since batches are
ordered after it is signed. And a block of the new epoch does not show that its voters hold the old blocks.

A node is **complete** in an epoch once it has followed the chain to that epoch's opening block and has all this synced:

| Layer | Holds | n − f | Honest among them |
|---|---|---:|---:|
| Storage | its piece of every batch ordered before that block, or the proof that it is void | 40 | 20, which rebuild any batch |
| Ordering | every block through that one | 21 | 11 |

A leaver only serves what it has. It follows no chain, repairs nothing and deletes nothing. Its status becomes `retired` when either holds:

- **The notices of n − f nodes of its layer say that they are complete,** in the first epoch in which it has no seat. Nobody else has
  to be convinced of that, so it needs no signatures.
- **It has the handover of the epoch after that one.** That took *ready* from n − f of a later committee, each of them complete in the
  epoch that the leaver was waiting for.

Its operator may then delete its data, and must erase its key. So no data ever depends on a node from before the previous charter,
and a committee that never becomes complete can still be replaced, from the leavers that are waiting for it.

An executor is retired as soon as it leaves. Its successors had the state and the results when they signed *ready*, and can compute
both again from storage. Evidence and the index of statements are not handed over: the operator exports the first, and a newcomer
fills the second as a node with an empty disk does.

## Execution

- The opening block is the first to run under the new charter's members, keys, limits and version. It has no transactions, and files
  an empty book for each new member. A limit that has fallen below what a member already has only refuses more.
- An executor attests only blocks of the newest epoch that it knows, and only if it has a seat there. The opening block gets no seal,
  because its finalization is of the old epoch. Results that the old executors did not seal are proven under the new epoch's first seal,
  as any old result is.
- **An executor takes a snapshot only under a seal of the present epoch,** once a quorum of that epoch's orderers has named the tip.
  Otherwise one liar with five retired keys could give the newcomers a false state, which they would then attest with their own good keys.
  If the epoch has no seal yet, the executor replays. A download that has begun may outlast the epoch.
- A member's signature is judged by its key in the block where the transaction runs. One that was signed with a key that has
  since been rotated is refused, so a member lets its own operations finish first.
- Founding members keep the account numbers that leave their index when divided by the **founding** count of members, now only below
  2⁵². A later member *m* has the 2⁴⁴ numbers from 2⁵² + *m* · 2⁴⁴. So an account's member still follows from its number and genesis alone.
- A removed member's accounts and assets stay, and their keys can spend through any member's client. If no client key is left,
  nobody can freeze or thaw them until a charter names one.

Storage nodes, executors and the audit follow the chain upwards, checking each epoch's finalizations against that epoch's committee.
A segment never reaches past an opening block. **A segment of an ended epoch must also end at the next opening block, or at a block whose
digest f + 1 of the present orderers name.** Otherwise one liar with retired keys could lead astray every node that starts from an
empty disk, each time that it tried. A follower whose own chain is contradicted all the same did not know that the epoch had ended.
It stops and says so. An orderer fills in its history downwards, by hashes, so it only refuses such a chain.

## Clients

A verifier is genesis and a list of handovers, about 14 kB each. It gets them from any node, gateway or file, checks them in order, and
keeps them in its directory. A file that proves something carries the handovers that it needs.

When a client learns of a new epoch, it sends every unanswered transaction again at once, under the same id, and starts its deadline
again. This does not count as a failure of its disperser. It asks the new executors to watch.

Today only the executors vouch for a seal's height and time, so five retired keys and one old finalization could prove anything for
ever. These rules confine them to their own epoch:

1. A seal has its block's header. The attestation's height, digest and time are the header's. The finalization is of the header's
   own view, and that view's epoch gives both committees.
2. No block record or entry under a seal is later than the header. A result's block is within its id's window.
3. An absence or a displacement counts only with a seal of the same epoch whose time is past the id's window.
4. A verifier that knows the next handover refuses a seal that is not below that opening block, in height and in time.
5. A client takes a new answer only under a seal of the newest epoch that it knows. It does not wait to have seen such a seal, or one
   liar with retired keys could answer first.
6. That liar could also answer before the handover comes. Reads and feeds already refuse a seal that is over 30 s old by the client's
   clock. An outcome under such a seal waits until the notices of n − f storage nodes name the seal's epoch, which a client with a wrong
   clock has anyway. The TypeScript client hears no notices, and calls such an outcome *historic*.

A receipt from an ended epoch still verifies, and `verify` calls it *historic*. Any executor can prove the same result again under
the newest seal, and that is what a doubtful reader should ask for.

Evidence convicts a key, and never a seat. Its epoch follows from the view, the height or the batch's header, and signatures of
different epochs never conflict. Evidence of a false root rests on its five witnesses, whose retired keys could frame an honest
executor. So it is *historic*, and convicts nobody, unless more than f of the present executors are among them.

### What retired keys can forge

| With these keys of one ended epoch | They can | Against whom |
|---|---|---|
| 5 executors' | Forge a receipt, an absence, a balance, a statement or evidence of a false root, dated at any time up to that epoch's end, but none later | A reader who accepts a historic proof, or who checks a file without the next handover. A client that lacks that handover, within 30 s of the epoch's end |
| 21 orderers' | Show another chain within that epoch | A node that lacks the next handover, which stops when it gets that |
| | Show another opening block for the true next charter, or for a rival that the members also signed | Somebody who lacks the true handover. The next charter's signatures then do not fit |
| | Give a false fence. Eleven may be enough | An orderer that lost its disk and its directory |
| 21 orderers' and 5 executors' | Carry the epoch on, and prove anything | A client that knows of no later handover, until an honest node gives it one |
| 31 governance keys and 21 orderers' | Forge the next handover, and so everything | Anybody who lacks the true one |

Stolen keys add up for ever. If four liars were expelled from one execution committee, a single further key of that committee makes five.

Two handovers with different opening blocks for one epoch prove that such keys were used. Whoever sees both raises an alarm,
and keeps the one it had. There is one exception, or a thief who answered first could strand a new client for good. A client gives up
its newest handover for one **with the same charter** that comes with a valid successor, since that charter's own members have then vouched for it.

Governance is powerful by design. Two thirds of the members can replace any member's client key, and so freeze its accounts. They can
replace every node. They cannot sign for an account.

## What a boundary costs

No process restarts, and ordering does not wait for execution. The opening block takes one view. The rollback check takes one round
trip, while clients are already sending again. Over 40 ms round trips, receipts should pause for about half a second, and a transfer
that was under way should take about a second. Each faulty leader adds what it does today, about 175 ms, so three in a row would bring the pause to a second.
With ten faulty orderers in fixed seats, about one epoch in 37 begins so. **The second is therefore a target to be measured, and no bound.** In the terms of
[the bound on the wait](../docs/bounded-wait.md), a transfer that meets a boundary starts again 3δ after the handover is made.

## Upgrades

Each release runs the present version and the next, and a link uses the highest that both ends have. Operators restart their nodes
one at a time, and a charter then activates the version from its opening block on. A node that lacks the version adds the
handover to its directory, leaves its disk as it is, stops, and says which version it needs. So does a client.

Two ends with no version in common say so, and neither blames the other. A disk's format changes only after the activation, so going back to the old release works until then. An unknown format already
[stops a node and is never taken for damage](unreadable-data.md). Old rules stay in the code, for the audit. No version
may find a transaction malformed that an earlier one took, since a client would call invalid what has already run. A data folder
of each format is kept in the repository, and every later release must open it. The layouts of
the charter and the handover never change, apart from their two opaque fields, so every release can check every handover's signatures.

## What operators see

Each node's status and metrics have its epoch and version, its role (newcomer, seated, leaver or retired), the amendments that it remembers
with their signers, whether it is complete, and whose ready signatures it has. `status` and the console turn those into the names of whoever is awaited.

| After | The members |
|---|---|
| A leaked node key, or a conviction | Expel the node, which needs no newcomer. A second amendment fills the seat |
| A leaked client or governance key | Rotate it. The other members' signatures are enough |
| A lost machine | Do nothing if the key survived, since the node refills as it does today. Otherwise they replace it |
| A new member's application | Admit it, with the keys that it has signed for, and with any seats |
| A new release | Restart their nodes one at a time, expel any that stays behind, and then raise the version |

## Layouts

The notation is that of [the formats](../docs/formats.md). Tags and kinds take the next free numbers when this is built.

```
Terms          u8 version, Member*u16, Committee ordering, Committee storage, Committee execution,
               parameter byte*i32
Member         text name, client key, governance key            32 zero bytes for a key that it no longer has
Committee      (u16 member, key)*u16                            a vacant seat is 65535 and 32 zero bytes
parameters     Capacity                                         in version 1

Genesis        text name, i64 created, the timing, the opening state, Terms
Charter        network, i64 epoch, digest of the previous opening block, i64 deadline, Terms
Amendment      Charter, Signatures                              by the members' indices

OpeningBlock   BlockHeader, Amendment, carried byte*i32         in version 1 those bytes are Reservations
Handover       OpeningBlock, VoteCertificate
Ready          Signatures of ordering, of storage, of execution by the seats of the new charter
Address        key, i64 serial, text HOST:PORT, signature       the highest serial counts
Directory      i32 format, Handover*i32, Amendment*u8, Address*u16   at most one amendment, the pending one

BatchHeader    i64 epoch, and then as today
Seal           BlockHeader, and then as today
Expiry         Signatures on an absence, Seal
```

A charter's hash is `H(13, Charter)`. A block is an opening block exactly if its view is a multiple of 2⁴⁰. The last hash of its header is
then `H(14, Amendment and the carried bytes with their length)`. `Ready` travels beside the block in its first
proposal, and is not kept in the chain. The disk header gains the node's key, so that a newcomer refuses its leaver's data.

What is signed stays `u8 kind, u8 version, hash, i64 epoch, statement`. The version, hash and epoch are those of a charter:

| Kind | Signer | Charter | Statement |
|---|---|---|---|
| 1 transactions | an account or a member | genesis, for ever | as today |
| 2 to 6, and 9 | a node, or a member that disperses | of the batch, view, block or seal | as today |
| 10 charter | a governance key | the present one | the new charter's hash |
| 11 ready | a node of the new charter | the new one | `i64 minute`, a block's time divided by 60,000 |
| 12 address | any node | genesis, for ever | `i64 serial, text HOST:PORT` |

**To verify the handover of epoch *e*,** given that of *e* − 1:

1. The amendment passes [those four checks](#charters), with the header's time as the chain's.
2. The header's view is *e* · 2⁴⁰, its last hash is as above, and its parent's view is in epoch *e* − 1. Its height and time are above those of
   the previous opening block.
3. The certificate is a vote to *finalize* the header's digest, in a view of epoch *e* − 1 above the parent's, by a quorum of that epoch's orderers.

## What the simulator must add

The models have four nodes and no contents. These cases are for the real code:

- Every node and key is replaced under load, with liars, one seat at a time and all at once.
- An opening block is notarized and passed by, has a rival, or is final for one node only. Its deadline passes while it is proposed again.
- A node crashes, is wiped or is rolled back at each write of the boundary, or sleeps through five epochs.
- One of exactly 20 honest holders leaves. Nodes claim falsely to be ready or complete. Acknowledgements of the old epoch arrive in the new.
- More than f newcomers die after the boundary, and are replaced. A leader saves up ready signatures. All 20 liars in storage are replaced at once, under load.
- Retired keys try each line of the table above against every verifier, and offer a false snapshot and a false chain to newcomers.
- A client starts with nothing but genesis and one address, after every founding node has gone. A node moves, and another then loses its disk.
- A transaction is sent on both sides of a boundary. A member is admitted, rekeyed and removed. A reservation shrinks and grows again.
- Versions are mixed, and a node goes back to the old release.
