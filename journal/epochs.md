# Epochs: what changed between the first proposal and the design

## The problem

Members must be able to replace nodes, keys and software while the ledger runs. A first proposal was written on paper, before lanes
existed. It was then held against the code and modelled in Spin, before anything was built. The result is
[the design](epochs-design.md). The table says how each change was found, since most came from reading and few from a search.

## What changed

| The proposal | The trouble | The design | Found by |
|---|---|---|---|
| The old epoch has a last block, and the next epoch begins from a handover | A block's header holds its view, and a block that is proposed again has several. Every rule that compares views needed an exception | The block belongs to the **new** epoch, with a fixed view, as block 0 does. The rule for parents then forbids old descendants by itself, and the watermark ends old signing | Reading `BlockTree` and `Guard` |
| A node keeps a loss mark until it holds a final block above its fence, other than the last | One more durable state, with an exception | No mark. The node compares its fence with the view of the opening block's parent | Argument, then `epoch-fence` |
| Certificates in flight stay good, holders restate them, lanes send pieces to newcomers, a leaving disperser turns clients away, and a header names its version | Leaders do not check headers' signatures, because a quorum of holders has. After a lane's key changed, every honest leader would have built an invalid block until its batches expired, for up to 30 s | A batch belongs to one epoch, and clients send again. All five rules go | Reading `BlockBuilder`; `batch-crosses-boundary` shows the loss if old acknowledgements count |
| Leaving orderers serve until the new epoch finalizes a block | Voters need no old blocks, so the last copies of some could leave | Leavers wait until the new committee holds the old data | Reading `Chain`; `leaver-stops-at-successor` |
| A charter names the previous charter | The members do not sign the block. So 21 retired orderers alone could forge any old handover's block, for ever | It names the previous opening block. Only the newest is open to that | Argument |
| The boundary clamps reservations, and new members start empty | Shrinking a bucket and growing it again would refill it | Deficits carry over as they are | Reading `BlockBudget` |
| At most f seats change at once | Nothing needs it, once no batch crosses | Advice only | `completion` and `handover` hold with every seat replaced |
| An online client trusts an epoch's executors for a day after its last header | It needs a timer, and leaves a day open | A seal has its header, and proves nothing later than that. What remains is listed in the design | Argument |

A second reading against the code found these, none of which a model covers:

| The first draft | The trouble | The design |
|---|---|---|
| Any valid seal vouches for a snapshot | `Learner` takes the best offer that it has after two seconds. One liar with five retired keys could give newcomers a false state, and five of those would seal it in the present epoch | Only a seal of the present epoch will do |
| A client refuses an old epoch once it has seen a newer seal | A client that has just started has seen none, so the same liar could answer first | The handover is enough |
| Only a fully signed charter reaches the nodes | No node could show who has yet to sign | Nodes remember what each member has submitted |
| Nothing was said of a link's other end | It is a seat, which two nodes share during a change. A client with only genesis could connect to no newer key | Four kinds of other end |
| Each layer deals with messages of other epochs | That is a rule for every message, and honest nodes would be blamed for bad signatures | One gate drops them all |
| One charter may replace nodes and raise the version | Leavers sign no *ready*, so they might lack the version and stop with the only copies | It may not do both |
| The opening block runs as an empty block | The ledger expects every member to have a book. A lowered limit would also understate the heap | It files the books. The heap follows the greatest limits so far |

One modulus with room for later members was considered for account numbers. It is the simpler rule, but founding numbers could then
not be dense, as those of the benchmark and the demonstration are. Later members get ranges instead.

Dropping the batches in flight is the one change with a price. About three ticks of transfers are sent twice, and wait about half a second
longer. That is an estimate. If it proves too dear, a disperser could cut them again without waiting for its clients, with no change to the protocol.

## Tempting rules that fail

- **Comparing the fence with the finalization's view.** Those who have not seen the handover can finalize the same block again, above
  any fence. The parent's view is the same in every handover (`judged-by-finalization`).
- **Counting an answer from a node that is still in the old epoch,** as "view 0". It may have voted in the new epoch, lost its disk, and
  passed a fence in the old one. The shortest run has three lost disks and 32 steps (`answer-from-earlier-epoch`).
- **Fencing again every node that ever lost a disk.** It is safe, but with a silent liar the new epoch never starts (`every-old-loss-fences`).

One variant did not fail as expected. A node that keeps the answers which it gathered in the old epoch cast no double vote, with four
nodes and four views. We have no argument that this is safe with more, and a fresh start check drops them anyway, so the rule stays and has no variant.

Each variant that must fail differs from a search that holds by one rule, and its shortest run was read to see that it fails for the
reason in its name.

## The attack on the design

Somebody who had not written the design then attacked it, with the code at hand. Only the first row was checked by Spin. The others are
schedules on paper, and the design lists them for the simulator. The draft had the new nodes sign "custody" of the old data. That word
now belongs to keys alone, and a node that holds the old data is *complete*.

| The schedule | The harm | The design now |
|---|---|---|
| 21 storage newcomers sign *ready*, get their seats, and die before they hold the old pieces. Or five executors do | The next opening block needed n − f custody signatures, so they could never be replaced | *Ready* itself says that the node holds all that came before the present epoch. `completion` holds so, `stuck-committee-replaced` shows the rescue, and `ready-without-history` loses a batch |
| A liar's newcomer withholds *ready*. The members give up, and take the other newcomers down. It then signs, and a faulty leader enacts the charter with the signatures that it saved | A committee of nodes that no longer exist. Ordering halts for good | A ready signature names a minute. That also lets members withdraw an amendment |
| One present liar has 21 retired orderers' keys. It serves a false segment of epoch 0 to each node that follows from genesis | The node stops, every time. No storage node can refill, and no newcomer gets ready | f + 1 present orderers vouch for a segment of an ended epoch |
| The 20 liars in storage are replaced at 15,000 transfers a second, and refuse to be copied from. `HealingPace` shares 128 MB/s among 20, which is 6.4 each, while 7.5 arrive | The newcomers never have the status `ready` | They need only what came before the present epoch, which does not grow |
| The drafter tries deadlines until the charter's hash puts ten liars first. That takes about 44 million tries | Every such boundary stops saving for over 2 s | The shuffle stays as it is |
| Every founding address has gone, and the node with the newest key loses its disk. Addresses were on that disk, and the newer key is the one that dials | It never finds a peer | One directory beside the key has the addresses too |
| Four executors were expelled from epoch 0, and a fifth founder turns liar later, which is within every assumption. A client starts with genesis and asks after an old transfer. The liar answers before any handover comes | "Expired" for a transfer that settled, so it may be paid again | An outcome under an old seal waits for n − f storage nodes to name its epoch |
| The same five keys sign a false root for an old height, and show it beside an honest executor's true attestation | An honest node that still has its seat is convicted | Such evidence needs witnesses that still have seats |
| A thief with 21 retired keys gives a new client another opening block for the true charter. The client keeps the first that it sees | No later handover fits, for ever | A valid successor decides between two opening blocks of one charter |
| An expelled node keeps its link, as a leaver that may heal | A leaked key goes on reading the ledger | A leaver only serves |
| A fenced orderer that lacks the new version stores the handover and stops. It is upgraded, and finds itself in the new epoch | It may have skipped the second fence | Only its directory takes the handover |
| A new version finds some transaction malformed. A client sends one again that ran before the boundary | "Invalid" for a transfer that settled | No version may do that |
| An executor enters first, and its request for blocks is dropped by an orderer that has not. After an empty block `ChainFollower` waits 1.3 s | A pause of over a second | The request is repeated when that orderer enters. Clients also dial newcomers beforehand |

These were dropped, because no requirement needs them:

| Dropped | Because |
|---|---|
| Custody signatures, their certificate, two messages, and their place in the proposal and on orderers' disks | Only the leaver has to know, and it hears each node itself |
| Any waiting by executors that leave | Their data can be computed again |
| Spreading amendments that lack signatures, with inventories and a pool that converges | A client reaches every node. One pending amendment is all that must spread |
| Separate requests, tables and files for handovers, amendments and addresses, and the second copy of the handovers on the data disk | One directory is the message and the file |
| Ready thresholds in the charter | One fixed rule cannot be set too low. The price is that a dead node must be repaired or expelled before an upgrade |
| Adopting a leaver's data, and creating a newcomer's disk | Doing either twice is a rollback that nobody notices. An empty disk is a case that exists already |
| The clients' checks of a charter's contents | They stop nobody who can make a handover, and would be written in two languages and frozen for ever |
| Changing the tick and the delay bound | Nobody has asked for it, and a later version can add it |

These attacks failed:

- **A transfer that runs twice.** The id window and the results are in the state, which goes on. A transaction carries its keys, so a rotation
  cannot make it malformed. A copy that is sent again gets the first result before its keys are judged.
- **A false balance for a new client, under a retired seal.** Both clients already refuse a read whose seal is over 30 s old.
- **A halt by many second fences at once.** A node whose fence is above the opening block's parent had not been `ready` since its loss, so there are at most f.
- **A disk that is rolled back across the boundary.** The node enters again from its directory, and makes the start check in the new epoch, which notices what it does today.
- **Skipping that start check to shorten the pause** was tried as a saving. A node that was rolled back with its directory could pass the check among peers
  still in the old epoch, and enter unchecked. It stays.
- **Filling a node with amendments or addresses.** It keeps one for each member and one for each key.
- **Doing without the newcomers' own ready signatures,** to take away their veto. Ten liars could then make up the count for ten newcomers that do not exist.

These remain. A third of the members can block every amendment. Three faulty leaders at the start of an epoch make the pause about a second,
and nothing bounds it below ten. Batches in flight are still dropped. Progress with lost disks, resizing, links and the clients' rules are still not modelled.

## Making the searches fit

One model of everything was not tried. Each of the four leaves out what another shows. `boundary.pml` has certificates and no votes.
`epoch-fence.pml` watches one node in one view, and asks only whether it signs where it has forgotten a vote. `handover.pml` has no
cycles, so liveness is an assertion in the states where nothing more can happen.

| Search | States | Time | In |
|---|---:|---:|---|
| `boundary`, six views | 7,354,774 | 6 s | every check |
| `epoch-fence`, one boundary, four views in each epoch, any losses | 1,897,904 | 6 s | every check |
| Two boundaries, three views in each, two losses | 8,765,612 | 19 s | every check |
| The same with any losses | 16,590,430 | 44 s | `--deep` |
| `completion`, two boundaries, liars and no losses | 1,394,634 | 5 s | every check |
| The same with any losses, and any seats in the second change | 87,808,324 | 312 s | `--deep` |
| `handover`, one stormy view | 1,040,277 | 3 s | every check |
| With two stormy views | stopped at over 5 GB | over 5 minutes | neither |

These were measured with Spin 6.5.2 on one core of a shared machine. The searches of the epochs add about 90 s to the check, which took 51 s before.
