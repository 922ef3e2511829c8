# The changes of 0.2.0 and 0.1.0 in full

These are the lists that the changelog had at the time, newest first. What they say of payers' journals ended with [payment keys](payment-keys.md).

## 0.2.0

The protocol is now version 2, and disks are in format 7. A node stops on older data and leaves it untouched, and an older network must be founded again. Earlier builds of version 2 cannot connect.

- A bank file's payment is known by every IBAN of its debtor, even if the file gave a number.
- A bank's name counts beside its BIC, LEI or clearing number, since two banks can show equal codes. Earlier builds of this version ignored it, and could pay a stranger (B673).
- A forgotten bank file whose settled payment cannot be signed again gets no report (503), and no longer a stored `AM05` or `DU04`.
- A journal of keys finds on the ledger what the member's other journals have paid, and answers a retry of such a key with the new error `key-used-elsewhere`.
- `key-used-elsewhere` is also the answer if another journal's request was refused, or if the retry cannot be signed now. `missing-signer` waits for a journal's recovery.
- A gateway that is being stopped answers `unanswered` in place of `internal`, and does not log that its journal has failed.
- An answer of the gateway that is cut short, as by a pause or a stop, is an HTTP error for its caller. A part of a statement or of a `pain.002` could look whole.
- A gateway's folder that signed last may take the path of a trial gateway.
- The serial numbers in a gateway's ids begin at a place that depends on the key and the journal.
- The journal of keys that signed last may come back after a new one that never signed, and a gateway that never signed lets no earlier journal in.
- A node or a journal notices within about a second that its disk was emptied, mounted over or unmounted, even while it is idle. It confirms no write into deleted files, and saves anew what a deleted or cut log held, also when it is being stopped.
- A store reads each write back from its log, so a cut during the sync is mended too.
- An orderer whose `mark/` is missing, and cannot be made, refuses to start and says what to do. It used to stay halted even after the folder was made.
- A storage node that fails many fetches at once is replaced in each of them without a timeout, so executors clear a backlog sooner.
- Short pages of many feeds do not queue one behind another after a pause.
- `node report` cancels a `node recover` after which the orderer has not run, so starting the orderers cannot carry out an abandoned recovery. The data or the vote mark that was recovered is enough for that, and the command says when it cancels. After a survey, no executor is convicted for having attested a block that was given up.
- `node report` is refused if it cannot replace the machine's note of a recovery. It says that it has cancelled one also when it then fails, and in its JSON as `cancelled_recovery`.
- A restarted executor attests and serves nothing until the orderers' chain bears out its checkpoint. If a recovery gave that block up, it halts and asks for an empty data folder.
- An indexer halts likewise before it runs a block in place of a given-up one that it has indexed.
- A storage node whose disk ends on a block that a recovery gave up follows the chain anew, and keeps its pieces.
- A running orderer does not take up a disk from before a recovery that is mounted in place of its own. A node whose files were deleted under it locks its folder again, and can start again after a survey.
- A node whose disk or vote mark has hung for 10 s is `halted` in `status`.
- `pay` does not resume a run unasked if another copy of its journal has paid any of the same file. It does not end with 2 for a paid file whose paid rows are garbled. If several runs have sent rows of a file, it lists them all and advises none.
- An abandoned recovery no longer lets `--never-restored` accept data that showed a loss before it.
- `node report` also cancels a recovery whose data and vote mark are both away. After a reboot between `node recover` and the start, an orderer refuses to start until its operator says whether the recovery stands.
- `pay` knows its folder by a symbolic link also when `--dir` begins with `..`. A mistyped `pay` ends with 3 unless its folder is known never to have paid. During a recovery, a pending bank file shows no rejection that another copy may have overturned.
- `pay --dir ../folder` knows a stand-in also when only one of the link's targets lies beside the link, or when the link replaced a real working folder.
- The journal of files notes each account that an IBAN has named, so a forgotten payment by number is a repeat by that IBAN after it has moved.
- `follow` waits while a table or its primary key is missing, so `pg_restore --clean` beside it no longer doubles the rows.
- A forgotten bank file keeps its statuses though another folder paid under its `MsgId` in the same second. So a file with only some of a forgotten file's payments gets their statuses, where it got `DU01`.
- A bank file that has paid is not rejected on an older copy's record of it, and `--check` gives a forgotten file its statuses. Two payments of a large file no longer get the same id by chance.
- After a restore, a forgotten bank file keeps its `MsgId` and its refusals. The ids of files' payments have a new layout, and a report that rejects a repeat raises the read floor.
- After a restore, `pay` knows a run whose `.run` file is missing or old, stops at a paid row whose payer was edited, and does not end with 2 for a run that was sent. A gateway's key that only defined an asset keeps its outcome.
- A probe of `/ready` has its whole four seconds, even if the read that it shares times out. Strangers cannot have the preflight of a page in `origins` refused.
- `node report` on a backup that has no vote mark no longer makes the original orderer seem old.
- On a slow machine, members' reads no longer keep an executor from its other work for long.
- Blocks shrink for a lap once a large one has been late, so junk that fills them cannot keep honest turns from becoming final.
- A burst of acknowledgements no longer slows an orderer's views, and stalling leaders cannot double the deadline after slow turns.
- The gateway serves 200 requests a second to callers with no token, and closes their connections after 16 answers, so that they cannot delay `/ready`. A file or a bulk may go by any number of routes.
- Copies of feeds' pages no longer fill a slow link, nor do the requests of an audit or of the console. A restored journal reads fewer feeds at once while they are late.
- While blocks are over 8 s old, every storage node forwards its piece, so reads work on a very slow network with a third of storage down, or forging its pieces.
  It then forwards up to a block's weight of each lane, so one heavy member does not stop reads there.
- While blocks take over 3 s, a client has 512 accounts being read at once, where it had 64, so a few bulks do not keep a gateway from signing. A bulk's payers are not read again as a range once all are known.
  A client that alone is far away asks its queued reads ahead, to the same end, also while it serves steady reads.
- On a slow link a client keeps a quorum of executors nearly free of results, so that on 2 Mbit/s reads do not time out behind a backlog of transfers.
- No caller of the gateway can keep another from a route, a caller with no request in progress queues for the next free slot, and `busy` is answered after a second.
- The gateway shares its memory, its look-ups of outcomes and the end of its disk among callers, and has the new error `over-quota`. `wait` bounds the whole request, and `/ready` keeps to its 5 s.
  A slow route holds up no other bank file. A route's token has an allowance for payments that never run, and its lines in the log have shortened hashes. `/v1/transactions` takes at most 64 KiB.
- A killed gateway or command leaves no native code in the temporary folder, and those of a release use the code that comes unpacked.
- An executor can no longer slow a client's reads with replies or outcomes that were not asked for, or by answering just in time. Asking for many outcomes no longer fills a slow link with copies.
- Orderers that share a fast clock can no longer end holds early. An executor waits for a block that is dated over 15 s ahead of its own clock.
- A link's certificate is good for one network, and a member's key must answer each node's daily challenge. A client whose HSM is away for over 12 hours may lose its links.
- An orderer also notices that its whole folder was restored, unless its machine has restarted since. Install the new systemd unit, which keeps its note in `/dev/shm`.
- A stranger can no longer freeze a node with a certificate, a faulty node cannot relay handshakes, and connections that hang up stay within their quotas.
- An executor recovers older results in the background, and never deletes its checkpoint or gives up blocks that it ran during a download. Every executor now needs the heap that an indexer needed.
- Slow or old offers of a snapshot no longer hold back an executor, nor a slow peer the repair of its index.
- A snapshot arrives under any load, because peers keep its height on disk while it is downloaded. An executor's standard heap grows by 211 MiB.
- Liars that keep changing their heights no longer keep a snapshot from arriving on a slow disk.
- A void batch costs at most about twice what a sound one of its weight does. A storage node suspends a lane only for a batch that it has found void itself, and from that batch's own time.
- Voters enforce back-pressure, and each member has a window of its own in it, so neither a lying leader nor hoarding members keep another member's batches out. Orderers that restart while execution is out keep to the windows, and do not fail the views of their peers. A leader cannot bill its padding to a lane. A faults file can name the leaders of views.
- Room in a block's certificate is reserved for each member, and served oldest first. Lanes that flood no longer fill the blocks, and holders that sign each batch apart no longer waste room.
- A finalization that liars show to one orderer alone no longer halts ordering.
- Every hold has a way out: its payer's member can release it together with its payee, or with a releaser that is frozen or closed. Without its signature, one account gets a hundredth of a member's places for holds, and all accounts get half.
- The console shows on a payee's receipt the amount that a hold paid out, where it showed 0.
- An orderer notices by itself that its data was restored, by a vote mark in `mark/` beside its key. Install the new systemd unit, and leave `mark/` out of backups.
- A command exits with 3, and no longer with 2, whenever this try or an earlier one may have sent the payment. A `pain.002` names a repeat as one, whatever else is wrong with it.
- A `pain.001` is not paid again after its debtor's IBAN is given to another account, and cannot fill the heap with names or references.
- A refusal that leaves its id unused has `retry: look-up` in place of `new-key`. `transfer --json` gives a rival's place under `rival`.
- Orderers serve and prove every block that they hold, however far apart the finalizations lie and whoever refilled them.
- Large or rejected proposals no longer fill an orderer's heap while nothing becomes final, or when it starts again.
- A storage node serves pieces within a total for each kind of reader. An orderer blames and ignores a storage node that acknowledges invented batches.
- An executor on a link of 1 MB/s gets its snapshot, and the class cache of a full local network is made again.
- Orderers' unchecked answers no longer fill the heap of a storage node that is repairing, or of any other follower of the chain.
- A node or a journal changes only the folder that it locked, so a disk that is mounted late is no longer wiped. A halted node waits for its folder.
- A store notices any lost write before it deletes anything, and no longer takes a write that a power cut tore for damage. Each synced write now takes two syncs.
  A journal of 0.1.0 cannot be read. An orderer fetches absent blocks again, a storage node rebuilds absent pieces, and `inspect` reports absent blocks and pieces.
- `status --confirm` shows a storage node as `ready` only on evidence that is newer than the question, which covers one that was resumed from a snapshot of its memory. Use it before a wipe.
- `node report` and `node recover` let all the operators together bring ordering back after more than a third of the orderers lost their disks.
  From two thirds on, `node survey` must show that the other layers have seen no block that is lost. `node report --never-restored` vouches for data that lost only its vote mark.
- A recovery with a survey keeps every block that a node has seen final, even if its view was nullified, and fences whole orderers too. An interrupted `node recover` can be run again.
- A recovery with a survey gives up notarized blocks that no disk holds and no node saw final, and an orderer refuses data from before it. A fenced orderer names no tip until it has a final block at or above its fence.
- A storage node's `ready` now means that the next may be wiped or restored, after any start and whatever its clock says. It comes 35 s of ledger time after each start, and the node works meanwhile. `up` on an existing folder does not wait for it.
- A storage node whose links have mostly broken at once waits as after a start, since it may have been resumed from a snapshot of its memory.
- A storage node becomes `ready` under any load, and no peer's claim slows its repair below what the chain adds.
- A draft's origin must be one of its parties, a netting's id must follow from its hash, and a routed payment must name its payer's keys. The gateway reads every payer's keys for each request, which slows bulks of scattered payers.
- An empty `--accounts` is refused. A token's file says `"unlimited"` in place of an empty list, so older tokens must be made again.
- `/ready` is under no limit, `HEAD` is answered like `GET`, and no other site's page can have a route's leg signed.
- More valid `pain.001` files are read, and one with a long attribute is refused. `follow` outlasts emptied tables, and exits with 77 for a wrong PIN.
- Receipt files are now `granary-receipt-2` and `granary-payment-2`. A refusal carries a caution and its signers, a payee's receipt proves all its transaction's entries in the account,
  and no reference can make a true file fail. In TypeScript, `receipt()` raises the floor.
- The gateway, bank files and `pay` notice a restored journal, and recover what it lacks from the ledger before they sign anything new. Journals are in format 4, and `key-forgotten` is a new error.
- After a restore, a key under which another copy has paid is not answered `expired` or `key-reused`, and a routed payment keeps its outcome though its route has run low.
- `pay` is far less likely to take another command's transfer for a run that it has forgotten, and another user cannot take the place of a journal's count in `/dev/shm`.
- A restored journal of files knows a payment by its IBAN too, and no other member can make the ids that it or `pay` stores.
- A snapshot of the disk revives no token within one boot, and no copy of the files revives an operator's token that was changed. The gateway makes that token anew once, and must be able to write in `revoked-tokens`: install its new systemd unit.
- Another user cannot take the place of an orderer's note in `/dev/shm`, and whoever cannot keep a note there logs that.
- The gateway makes its first journal only on the word that its folder is new, or by `gateway new-journal`. That word no longer covers a journal that exists, and a journal recovers after another has stood in for it.
- One file may take two routes with the same keys. A repeated payment is `AM05` whatever its date. With no locale, commands read their arguments as UTF-8.
- `audit` no longer waits in vain for pieces that a full link had dropped. `up` replaces nothing that it finds in its folder.
- A flipped bit in the kind of a log's record is found as damage, where it hung the opening. The gateway refuses a journal of keys after another has signed in its place.
- An orderer keeps its note in `/dev/shm` under the shipped systemd unit too.
- An orderer notices an old copy of its folder at any path of the machine and under any user, and `node report --never-restored` refuses a vote mark that is known to be old.
- A first journal uses up every word that its folder is new. A recovery keeps its place among the refusals after a timeout, and an executor sends each page of them once.
- A restored journal also recovers what the ledger refused, so a retry of it is not signed anew. Executors answer the new `RefusalsRequest`.
- A journal whose count in `/dev/shm` is gone recovers as a copy does, and so does a first journal unless `up`, `ceremony init` or `ceremony never-paid` has said within the hour that the folder is new. That word serves once for each journal, and no copy of the folder carries it. A restore no longer lowers the commands' floor.
- A request with an `id` of its own needs an `Idempotency-Key` that begins with `id:` and that id. A copy of `revoked-tokens` vouches for no token, and older tokens must be made again.
- A reboot counts as a possible restore of those journals: each signs nothing new for five minutes, and then needs an indexer. A restored gateway's reads never go back, and `revoked-tokens` keeps its tokens revoked. Install the gateway's new systemd unit.
- A client whose own lane fails, because many processes crowd it or for any other reason, goes back to a healthy disperser within about 13 s.
- An executor that shows a new client an old seal no longer makes it pay a second deadline.
- No four executors can starve a client's reads or fill its heap, and a backlog on a slow link no longer makes reads time out. A node drops a large frame of the wrong kind without decoding it.
- A member whose processes together fill a quota is no longer said to misbehave. `granary_refused_requests_total` counts what is refused.
- A member's processes share its lane, however many they are, while its disperser is down. Storage nodes send clients the new message `LaneShared` for that.
- The ledger saves with messages of up to four seconds, and an orderer is not `ready` while nothing is finalized. While blocks are slow, a storage node's wait after a start is up to 60 s.
- Snapshots and the proofs of void batches also arrive when messages take up to four seconds.
- Liars alone can no longer stretch the view's deadline, and an orderer's heap no longer grows with the views since the last finalization.
- Orderers measure the delay between them before they stretch the deadline, with the new messages `EchoRequest` and `Echo`. A leader no longer waits for a block that it need not extend.
- Junk that is scattered among the storage nodes no longer keeps an honest batch out of the blocks. Orderers send the new message `SignAlone` for that.
- A storage node's answer to `SignAlone` also names the lane's earlier batches, so one turn to be signed alone serves up to sixteen of them.
- Orderers also send `SignAlone` when a member's batches pile up behind full blocks, so that they share their signatures.
- After a jump in delay, the view's deadline stretches within one round of echoes, and no longer stops the chain for over 30 s.
  It falls again within two round trips, also if the connections were reset meanwhile.
- A lying leader no longer spoils the next turns by withholding its block: orderers send a parent, unasked, to those that have not voted for it.

## 0.1.0

The first release.

- Every account lives in one register, with one proof format. The ceremony founds assets and accounts from CSV files, and sets each member's limits on
  accounts and holds. `UNIT` is now the ordinary asset `UNIT@0`. Older networks must be founded again.
- `bench` keeps the index on, and has `--opened`, `--popularity` and `--lien-trades`.
- Three layers of nodes that settle transfers and trades while up to a third of each layer crashes or lies.
- Assets, accounts with several keys, holds, and transactions of up to 32 operations with a reference.
- Payments from one bank's money into another's in one step, and net settlement of what the banks then owe.
- A resumable import of a member's accounts from a CSV file into a running ledger.
- Receipts, statements and feeds that their reader verifies from the genesis file alone, and an audit that replays the ledger.
- A genesis ceremony in which every member keeps its own keys, with systemd units, alerts and a dashboard.
- An HTTP gateway with TLS, limited tokens and a web console.
- ISO 20022 `pain.001` files paid exactly once, with `pain.002` reports and `camt.053` statements, and a member's feed kept in PostgreSQL.
- A Java client, `org.granary:client`, and a TypeScript client, `granary-ledger`.
