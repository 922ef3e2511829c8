# The changes of 0.3.0 and 0.4.0

These are the two releases' notes as they were published. They give the step for each break in a program. [The manual](../docs/upgrades.md#from-030) has the steps that upgrade such a ledger today.

## 0.4.0

This release fixes [bugs](bugs/README.md), and so changes some answers. Restart the nodes and gateways [one at a time](../docs/upgrades.md), and install the new `alerts.yml`.
After each start a node is `refilling` until it has reread all its data, so allow for that wherever you wait for `ready`. From 0.2.0, follow [those steps](#upgrading-from-020) too.

[The promises](../docs/promises.md) now state limits that 0.3.0 had too. A forced recovery can lose a saved transfer (P2, P87). A node that lost its disk signs for new pieces and echoes before it has its history, and is no part of a quorum until then (P15).
Retired keys can fool a node that lacks the handover, and make a holder delete pieces (P95). A file's exit code 1 may be for one payment (P40).

### Commands and reads

- Every error of `pay`, `payment`, `account import`, `trade submit`, `trade renew` or a command with `--id` ends with 3, even a bad row, or an import that the ledger refuses midway. Scripts should stop repeating if `--json` says `"retry": "after-correction"`.
- For a draft or a given `--id`, `conflict`, `wrong-key` and `unknown-origin` end with 3 while another transaction may have done the same. `trade renew` ends with 1 if the id has paid.
- Output that cannot be written, a JVM that cannot start or runs out of heap, and `verify` or `evidence check` without the handovers end with 3. Output files are written through links.
- Every read reflects all that was saved when it began, and so needs as many executors as saving does. A Java client that dials fewer reads through `atFloor()`. `ProofBundle` takes genesis first, `Route.of` a wallet, and `RouteSigner` the withdrawn routes.
- `audit` ends with 3, and not 1, if it learns of a handover while it runs and its blocks are not the executors'. Run it again.
- A local network that is copied or moved takes new ports: renew your clients' `genesis.json`. Copy one that used `--data` with `cp -aL`.
- Upgrade together all who sign one draft's file at the same time. The two releases lock it differently, so a signature could be lost, which `trade submit` would name.
- A draft whose origin is none of its parties, or an account that it opens, is refused, in TypeScript too. Draft it again.
- The ceremony takes an issuer only by name, as in `USD@Bank`. Names cannot be all digits, or differ only in case.
- `route add --gateway` refuses accounts under the folder's own keys, and `netting draft --without` a member that is not in the scheme.
- `netting sign` prints the draft's reference and memo.

### The gateway and clients

- `retry: corrected` needs the ledger's proof that the key has paid nothing, which takes a block. Otherwise an error says `look-up`: mend the request and keep the key. Go by `retry`, and not by the code.
- An unchanged request that is sent after `corrected` gets one 503. Send it again, and keep the connection open in both directions.
- A begun bulk that a gateway cannot sign in full gets `signer-unavailable`. If none can, cancel its key.
- A route's owner ends a begun bulk's transfers only for a route in its `withdrawn-routes.json`, which `route remove` writes. Copy that to replicas with `routes.json`. For a route that was removed otherwise, or whose owner runs an earlier release, cancel the bulk.
- A request that has over seven account numbers chosen takes one more block. Signing ends with the request's `wait`, so split a bulk that a slow HSM cannot sign in that time.
- A gateway and `trade submit` compare a draft of an ended epoch with the ledger, so they need the ledger for it. A Java program that signs drafts should call `Draft.confirmedBy`.
- A token with `--accounts` gets no proof that shows another's record. Submissions count among a caller's look-ups.
- `/v1/handovers` gives 503 in a halt. `/ready` needs a quorum of storage nodes, a member's key that signs, and room on the disk. If reads must go on while a shared HSM is away, send them past that check. A gateway that is cut off serves `/metrics` only to the operator's token. A stream that cannot begin ends with 200: reconnect.
- The TypeScript client needs a gateway of this release, so upgrade that first. Add `member`, the number of the gateway's member, to `new GranaryClient({ ... })`. Without it `keyOutcome` is `unknown`, even for a paid key, until a `transfer` has settled. So is a `transfer` that 0.2.0 paid, or whose payer has since been rekeyed. Expect the status `cancelled`. `follow` waits through outages.
- On a ledger of 0.2.0, `KeyedPayer` pays no new key until you run `granary upgrade --java-journals` with your programs' journals, or with none. If you upgraded without your journal of bank files, run `granary upgrade` again.
- A cache of payment keys is checked against every page of the ledger's log, so each earlier one, a gateway's too, is read anew, once. `KeyLogReading` has the page's frontier and epoch.
- A claim is dated up to about 10 s before its id, and a payer's first one waits for a quorum of storage nodes, or for 2 s of blocks.
- TypeScript says `cancelled`, or gives a key's old outcome, only while it sees the epoch go on, and otherwise `unknown`.
- A stream, `feed --follow` and TypeScript's `follow` stop with an error once a recovery has given up their entries. An unusable `ibans.csv` gets `signer-unavailable`.
- `KeyedPayer` refuses a key with half a surrogate pair. Look such a key up with `?` in that place.
- Generate clients from `openapi.json` again, and rename `DraftRequest` to `PresentedDraft`.

### Files

- A [CSV file](../docs/commands.md#csv-files) with two readings is refused, and the message says how to mend it. It is then the same run, even one that is finished. Write an account of 16 digits that ends in 0 with an apostrophe first, also in `ibans.csv`.
- Quote a text that comes before the amount, if a number with decimals or grouped thousands follows the amount.
- An edit of a run's file needs `--replaces VERSION`, or an old file's retry could pay a row that the edit removed. Without it, `pay` changes nothing, prints the number and ends with 3. An edit takes effect even if it then fails its check.
- End `ibans.csv` with a line end, or its last IBAN cannot be used, and `upgrade` stops.
- A `pain.001` with a used `MsgId` and another date gets `DU01`: keep the date in a retry. Order and a generator's labels no longer count. Of a file that an earlier release first had, keep the labels, and the order too unless it was paid in full.
- A debtor's number with an `Issr`, or a scheme other than `BBAN`, gets `AC02`: give it the scheme `GRANARY`.
- A payment whose IBAN, key or route the folder lacks, or whose route's owner declines, is `PDNG` with its reason, and so is whatever `pay --check` would reject. Add what is lacking and send the file again, or cancel it. Only a token for every account can look up or cancel a file whose debtor was lacking.
- `ReqdExctnDt` goes by the ledger's clock, and a date's offset counts. A `camt.053` has `AddtlNtryInf`.
- `follow` exits with 2 if its key has been replaced, a pooler refuses it, or a recovery has given up its entries. It refills lost entries. Grant its role `SELECT` and `DELETE` on `granary_entries`.

### Nodes

- A damaged database is salvaged while the node is `halted`, and so is an earlier release's `damaged-*` folder. Never delete `db` or `unsalvaged-*` to cure damage, and delete `damaged-*` only from a `ready` node.
- An orderer or executor takes a copy of its whole folder for a lost disk, even after a reboot. To move one to another disk or machine, follow [the new steps](../docs/operations.md#restore-from-a-backup).
- `GranaryDataLost` also fires for a damaged or missing file of history. `GranaryNodeNotReady` waits while a node rereads its disk.
- A leaver goes back from `retired` if its successors lose data. Look at `status` just before deleting it.
- Holders mend a volume's proof files from their packs, even if all of them have lost theirs.
- `inspect` follows `node.toml`. It exits with 1 for another node's file, and with 2 for one that it cannot open.
- An orderer that sees a fork is `halted` until the members recover, and executors' alarms of it outlast a restart. `evidence` also asks leavers, and waits up to 5 s for them.
- With a reservation of r under 160 a second, a lane sends batches of under 16 transfers less often, which adds up to 32/r seconds to the bound on the wait.
- A node that took a false handover from retired keys is `halted`, and says so. A gateway or Java client finds the true one by itself.
- A member's 65th connection replaces one that has been silent for 10 s.
- A member's full quota of watches drops its oldest, and is no longer blamed. Above a capacity of 600,000, upgrade an executor before you wipe it.
- A charter whose deadline is over 367 days away is refused, even if it is pending: draft it again.
- `recovery enact` exits with 1 if another plan or a charter has ended the epoch. A halted executor tries again in the next epoch. One that has run a block wrongly halts again after each start, until it is wiped.
- Executors refuse a recovery that gives up a confirmed block: `recovery enact` then names them and exits with 1, so draft a new stop. Upgrade 9 of the 13, or none, before a recovery. `recovery sign` writes beside the real key file, and not beside a link to it.
- `recovery enact` gives out no forced plan while an executor says that it gives up a confirmed block. If you gave `stop` `--without`, give `enact` the same.
- If the chain is lost just after the upgrade from 0.2.0, a forced recovery can go on from the executors' highest checkpoint.

## 0.3.0

This release **needs all members to stop together once**.

- **Payment keys are on the ledger.** A retry pays once through any of a member's gateways and folders, with no wait after a reboot or a restore.
- **Executors keep the chain, and echo each block before they attest it.** No fork or loss in ordering can undo a saved transfer. In return, saving needs 9 of the 13 executors running (n − f), where 5 did.
- **Nodes can change while the ledger runs.** [Charters](../docs/epochs.md) do that, also on a ledger that 0.2.0 founded.
- **Members can change too.** A charter can [admit, rekey or remove one, and name observers](../docs/members.md), who only read and audit. Once one is admitted, take an account's member from its record, and not from its number.
- **Later releases need no stop.** Nodes and gateways [restart one at a time](../docs/upgrades.md), and a charter then activates a new version of the protocol.
- **[Closed history](../docs/operations.md#closed-history) is kept in files,** so damage to it costs one file. Executors now scrub their data too, and `audit` can start `--from` a checkpoint.
  A wiped storage node signs as soon as it is at the tip, and is `refilling` until it is intact. A `damaged-*` folder is deleted when the disk needs its room.

The release is also [faster](../docs/performance.md), above all in the gateway, the executors and the commands' start. Blocks, windows, quotas and heaps now grow with a capacity above 70,000, and `bench` chooses one that fits its rate.

### Upgrading from 0.2.0

The ledger goes on with the same genesis, but 0.3.0 links with no node or client of 0.2.0. Check these beforehand:

- No site may hold more than 4 executors.
- An executor's standard heap grows by 1,295 MiB, and a large ledger's is partly resident at once: compare `ceremony inspect` with your machine. Its copy of the chain takes as much disk as an orderer's.
- Each node converts its old history into files in the background, while it works. That needs free disk for about one volume of 8,192 blocks at a time, and not for a second copy of the history.
- A debtor may have six IBANs. Move any more to other accounts.

Then:

1. Stop all clients and nodes, and [upgrade the nodes](../docs/upgrades.md#from-020). There is no way back.
2. Each member runs `granary upgrade --dir DIR` in every folder from which its gateway or `pay` has run. That puts its old keys, files and runs on the ledger, and needs an indexer.
   The first run waits 305 s, and reads the whole ledger, so a journal that is old or lost still lets nothing pay twice. Until one run has ended, the member's payers sign nothing.
3. Start the gateways. Build programs against the 0.3.0 clients, since the older ones cannot read claims or a new ledger's `genesis.json`.

On a local network, run `down` and then `up`, which does all of that in about a minute, or five if a payment was left unanswered. The folder may have been moved or copied. A copy is a ledger of its own from then on.

### The gateway

- A member's gateways share one set of keys, so give callers of formerly separate gateways different prefixes for new requests. A retry keeps its old key. `gateway new-journal` and `key-used-elsewhere` are gone, and `gateway/journal` may be deleted after the upgrade. A gateway starts without it, since the ledger binds each key and bulk.
- [More requests](../docs/gateway.md#sharing-it) run or queue before one gets 429. Allow the gateway 16,384 open files, and two links to each executor.
- A `camt.053` has the same elements, with one entry on each line and no indentation. Read it with an XML parser.
- After the ledger's first charter, the `receipt` in an answer [verifies only with the handovers](../docs/epochs.md#receipts). If you keep receipts, add `?handovers=true`, or keep `/v1/handovers` beside them.
- A key can be [looked up or cancelled](../docs/gateway.md#asking-and-cancelling), with the new errors `cancelled` and `key-used`.
- A key whose payment never ran no longer expires after five minutes: a retry pays it. To keep a deadline, send `not_after`. A request with its own `id` expires as before, and its key need not name the id.
- The `id` in a 202 names one attempt, and another may pay. `Location` now leads to `/v1/keys/{key}`: ask there, or repeat the request, and not at `/v1/transactions`.
- A result that is `cancelled`, is past its `not_after`, or could no longer be signed has no `origin`, `id` or `body_hash`. A retry's receipt may come under a newer seal.
- `retry: corrected` now means that nothing was paid, since the gateway may have signed a note. A note that neither pays nor cancels may have no line in the access log.
- `key-forgotten` has `retry: look-up`. It is now given only for a key of 0.2.0 whose request no imported journal had, or that several gateways used, and never to a request that ran in full.
- Bulks, and mistakes that depend on the ledger, take one more block. While the ledger is halted or over 30 s late, a retry of a paid key and any request with a token get `unanswered`, but for `/health` and `/metrics`.
- A quoted `Idempotency-Key` is read as a string of RFC 9651, so `"a\\b"` and `a\b` are one key. A parameter, a wrong escape or a list such as `a,a`
  gets `bad-idempotency-key`: send the key alone. A key that 0.2.0 accepted in any spelling still gets its first answer.
- The gateway refuses `X-HTTP-Method-Override` and a repeated `Authorization`, `Origin` or `Last-Event-ID`. It reads the query as UTF-8, whatever the body's charset.
- Requests that open a member's next account at the same time get different numbers, which the answer gives as `accounts`.
- `/ready` is 503 until the gateway can pay, and `/health` has `keys` and its versions. The metrics have the new lanes `monitoring` and `small_bulk`.
- `token revoke` needs the ledger and takes 40 s. The first start takes over `revoked-tokens` and empties it:
  if you have restored that folder, check `token list` afterwards.

### `pay` and other commands

- `pay` and `account import` go on from any of a member's folders. `DIR/payments` and `DIR/imports` may be deleted after the upgrade. Offices that used one run name now have one run, so finish such runs first. `pay` and `account import` now need the member's key for every transaction.
- Without `--run`, `pay` asks for a name if any other run has had one of the file's payers pay the same payee, and advises none. It used to pay such a file if its amounts and path
  differed, and to recognise the file of a named run. To upgrade, give `--run` to every job whose payments recur, and to its retries. Generated names begin with `rows-`.
- In `pay`'s report an `unknown` row has no id, since any of its attempts may be the one that runs. A run can be [looked up or cancelled](../docs/commands.md#asking-and-cancelling), so `cancelled` is a new outcome and JSON field.
- `ceremony never-paid` is gone: remove it from scripts. `account import` refuses a file with no accounts.
- `pay` and `account import` end with 3 after a mistyped option, since only the ledger knows whether the file was sent.
- `transfer` and `hold post` refuse a whole `--amount` without `--asset` if the asset has a scale. `transfer` took it for minor units, and everything else for whole ones.
  To upgrade, write `--amount 5.00 --asset USD@40` for `transfer --amount 500`, and add `--asset` to `hold post`. Assets without a scale are as before.
- [CSV files](../docs/commands.md#csv-files) may be as spreadsheets write them. A row in which an unquoted `1,250.00` could be an amount and the next cell is refused. It paid 1.00. If two cells are meant, put them in quotes.
- A command's read reflects all that anybody had seen saved when it began. For that it needs answers from as many executors as saving does.
- `follow` takes PostgreSQL's own form of URL, never prints a password, and exits with 2 for a missing password or a failure of TLS, which it took for outages.
  It replaces entries that were restored without their cursor, if its role has `SELECT` and `DELETE` on `granary_entries`.
- Copy a release with `cp -a`, since Java ignores its cache of classes if the jars' times change.
- `audit` lists payment keys that were used twice, and exits with 1 if they are your member's.
- `bench` reports `late_per_million` and `over_5_s`, and an answered retry no longer shortens `longest_gap_ms`.

### Bank files

- A member's gateways and folders now share one set of `MsgId`s and `EndToEndId`s.
  `gateway/files` may be deleted after the upgrade. A file takes one more block.
- A `PDNG` payment no longer expires with `AB03`: the same file pays it however much later. Cancel what must not be paid. It has no `AcctSvcrRef` until it is final.
- A file or one of its payments can be [looked up or cancelled](../docs/bank-files.md#asking-and-cancelling), with the new reason `DS02`. No other file can pay a payment that was itself cancelled.
- A payment that is pending in another file no longer makes a file wait with 503, and either file may pay it. A repeat's `AddtlInf` names the transaction, but not its file.
  A file that got 503 from a route's owner keeps its `MsgId`: send it again, or cancel it.
- An `EndToEndId` that was paid under an IBAN is a repeat for that IBAN's next holder, even by number.
- A payment with a used `EndToEndId` and another text or date gets `DU04`, and no longer `AM05`, which says that it was paid.
- A creditor's bare number gets `AC03` [if it could be another bank's](../docs/bank-files.md#accounts): give it the scheme `GRANARY`. BICs and IBANs may be spelt in more ways.
- `pay FILE.xml` ends with 3, not 2, for a file that cannot be read if any of the member's payers has had a file.
- A `camt.053` has `Stmt/CreDtTm` and `Acct/Svcr`, and a `pain.002` has `InitgPty`. Bookings and balances have `Dt` in place of `DtTm`, which some importers cannot read. Take an entry's time from `RltdDts/AccptncDtTm`.

### Clients

- Java's `granary.client.journal` is gone. Use [`KeyedPayer`](../docs/client.md#payment-keys). TypeScript has `transfer` and `keyOutcome`, through a gateway.
- A transaction may carry a claim, with the new refusals `key-taken` and `not-claimant`. A verifier of your own must learn the claim, the new batch header
  and the register's key logs from [the formats](../docs/formats.md), since even the proof of another record can name a key log. Old receipts and roots are unchanged.
- Both clients follow changes of epoch. In Java, give `toJson` and `toCsv` the client's `epoch()` in place of genesis, or a file written after the first amendment lacks its handovers. `writeCsv` now needs it.
  A CSV statement then ends with `handover` rows. `verify` calls a file of an ended epoch *historic*, and the leader of an opening block in `/v1/blocks` is null. A verifier of your own must learn [the handovers](../docs/formats.md#epochs).
- The TypeScript client is about ten times faster in Node, where it now uses `node:crypto` and `node:http`. If you rely on the global `fetch`, as for a proxy's dispatcher, pass the option `fetch`.
- A fork leaves evidence of the new kind `fork`, whose accused is `ordering`. In Java, `Evidence.accused()` is then null: use `offender()` for a name.
- After a late spell the Java client returns to its disperser within seconds. Expired ids no longer hold up other transfers.
- Java's `ClaimSigner` signs the claims of concurrent payments together.

### Nodes

- `charter`, `amend`, `node join` and `node move` are new. `status` adds the epoch, each node's key and whoever is awaited, and leaves out a vacant seat.
- `quorum` in `status` and in the gateway's view of the network, and `granary_layer_quorum_nodes`, give 9 for execution, and the alerts follow.
- A receipt takes one message and two syncs longer, and the bound on the wait grows by 0.1 s, or 0.5 s at [half pace](../docs/bounded-wait.md#overload). It now covers three processes of one member.
- [The promises](../docs/promises.md) now assume that the limits on faults hold in each epoch, and that retired keys stay secret, since enough of them can forge files and fool a client. They count any node on a snapshot of its machine as faulty. A fork halts the ledger until the members recover. `token revoke` needs replicas whose clocks are not slow.
- An executor needs the heap that any charter so far calls for, and `ready` vouches only for the height that it names.
- The bound on the wait does not cover a change of epoch. A leaver hands no evidence over, and a retired key can still fetch the public directory.
- `node report`, `node survey` and `node recover` are gone: use [`granary recovery`](../docs/recovery.md), which also ends a fork. Finish any recovery that is under way before you upgrade, and destroy the orderers' backups from before it.
  A recovery may drop final blocks that were not saved, even if most orderers' disks are intact, so rely on receipts and never on finality alone.
- A storage node deletes an unordered piece only once a sealed block has passed its expiry, so its disk grows while execution is stopped.
- `intact_height` in `status`, `granary_intact_height` and `/ready` name the block through which a node is intact.
- `status` lists `slow` nodes, and `convicted` ones, which it counts as faults. Install the new `alerts.yml`, which adds `GranaryOrderingForked`, `GranaryMemberSlow` and `GranaryNodeSlow`.
- `status` gives each node's `version`, and the state `other-release` for one that cannot link. It names a wrong clock, as commands and the Java client do. `granary --version` is new.
- `node run` and `gateway run` exit with 65, not 2, for a genesis of another protocol. A node's unit gives up after 300 starts in an hour.
- A key file may have mode 0440, and `mark` in `node.toml` moves `mark/` off a read-only mount. Every address of a node's name is dialled.
