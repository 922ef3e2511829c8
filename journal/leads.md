# Leads

A lead is a fault that somebody suspected, and did not show. This page says what became of each since `936464d3`. All the reading and testing was done by models. [The list of bugs](bugs/README.md) has the numbered ones.

## Shown, and numbered

| Lead | Bugs |
|---|---|
| A holder on a fork's losing branch says `ready`, and a low fork raises no alarm | B2073, B2120 |
| A liar raises a reader's floor after a fork | B2040 |
| A restored folder after a reboot, and a backup of 0.2.0 with an emptied mark | B2210, B2245 |
| `ready` does not wait for checkpoints | B2071, B2244 |
| A pack is read back from memory, and the scrubber never reaches old pieces | B2246, B2247 |
| A late import of 0.2.0's files | B2205 |
| Revoked tokens come back, or a limited one cancels others' payments | B2010, B2266 |
| Half a surrogate pair in a key, and two signers of one draft | B2203, B2202 |
| A leaver's evidence, and alarms after a restart | B2233, B2234 |
| An address with the greatest serial number | B2007 |
| Limits that no machine can hold | B2326 |
| A lost `payments.secret` | B2212 |
| Two payers in one cache's folder | B2067 |
| The requester's budget drifts | B2254 |
| `follow` in a stuck write, after a rekey, or behind a pooler | B2265, B2267, B2268 |
| Streams end in an outage | B2216 |
| Locales | B2208, B2209 |
| A second loss raises no alert | B2211 |
| Timed-out transfers stay in a client's heap | B2225 |
| A leaver's unverified piece | B2226 |
| `netting draft --without` a stranger | B2228 |
| Keys with one hash code | B2320 |
| `pay` runs out of memory | B2324 |
| A full block's results exceed an answer | B2330 |
| Retries fill a member's watches | B2331 |
| A liar wins every hedge of `BlockDescent` | B2332 |
| Abandoned blocks fill the early fetches' budget | B2333 |
| A charter's heaps, and the advice of `status` | B2334 |
| An ended incarnation's timers | B2335 |
| Attestations and evidence after a lost database | B2249, B2350 |
| `DatabaseCheck` retries without limit, and a checkpoint that all have lost | B2351, B2352 |
| A restart raises an alert, and a damaged file raises none | B2353, B2354 |
| An index of 0.2.0 with blocks that were given up | B2355 |
| A full disk leaves an empty key file | B2356 |
| A false "the log was deleted or cut" | B2357 |
| Forgeries with retired keys | B2370, B2441, B2450, B2451 |
| An absent route's owner holds up domestic payments | B2371 |
| A key file of mode 644, a member's highest number, and a draft's date | B2374 to B2376 |
| Two signers of a read-only draft, and a copied governance key | B2390, B2391 |
| A cut `ibans.csv`, and an import with another accounts key | B2392, B2393 |
| Races in late imports of 0.2.0's runs | B2394 |
| Light members waited over 2 s in `NoCliffTest` | B2411 |
| A respelt retry, an outvoted executor and an overtaken plan | B2470 to B2472 |
| A proxy that drops `Retry-After`, and TypeScript's trust and floor | B2379 to B2381 |
| Founders' names that differ only in case | B2004 |
| A wrong PIN for each spelling, and `corrected` for a half-paid bulk | B2253, B2032 |
| A wrong history after a snapshot, and a halt by retired keys | B2520, B2521 |
| The client's count of watches | B2522 |
| A claim that was signed under retired keys' answers | B2540 |
| A feed's readers after a forced recovery | B2541 |
| `folderFloor` and an earlier release's floor | B2542 |
| A bare 500 for `ibans.csv`, a replaced key that only times out, and a draft's date | B2543 to B2545 |
| `rekey --finish` on a full disk, and the advice of `node fence` | B2502, B2503 |
| A comma before the amount, and a silent stream | B2571, B2572 |
| A false notice of a fork after a handover | B2601 |
| Units in `feed --follow`, a netting's text, an HSM's label, a follower that loses every race, and a TLS curve | B2644 to B2648 |
| A `pain.001` payment to a mistyped IBAN, and a gateway's volume that hangs on reads | B3268, B3263 |
| A forged entry whose return has a reference of 142 bytes | B3320 |
| An orderer's file of a branch that was given up | B3330 |
| Seed 2000395's charter that was never enacted | B3350 |
| A wiped orderer counts answers that it cannot verify | B3356 |
| Pruning loses history beyond the limits. Within them, no loss was found | B3357 |

## No bug

| Lead | Why | By |
|---|---|---|
| Repair drops a chain file's finalizations | Any later one serves in their place | `LostFinalizationsTest` |
| `follow` exits behind a pooler in transaction mode | Two followers stored all 400 entries | PgBouncer 1.18 |
| `follow` takes a password in an argument | Nothing needs one there, and one in the URL is never printed | Reading |
| A limited token cancels any unused key | A key has no owner until it is used, and the token could use it up by paying | Reading |
| The Java client's queue has no limit | It holds only its own application's open calls, each until its timeout | Reading |
| `GranaryChainStalled` misses a stall of execution | `GranaryLayerStopped` paged within 194 s | One real run |
| The alerts' margin counts a convicted node as ready | It is what nodes say of themselves, and `GranaryPeerMisbehaves` names the liar | Reading |
| A predecessor slows its replacement with late, empty answers | Late true pieces do the same, and about as much as the tenfold that P11 allows | Reading |
| A statement too large for `verify` | The manual gives the limit, and `verify` names it | Reading |
| `netting sign` shows no window | A netting is at par and hands back what it pays for, whenever it runs | Reading |
| The drill's backlog never ends | It was worked off at up to twice the offered rate, in all [six runs](the-tail.md#the-drill-at-full-size-on-one-machine) | Real processes, at full size |
| 5,255 reads had no answer in `storms` | They had 90 s, and that run's outage and backlog made transfers wait 138 s. With an outage of 62 s, all 68,240 were answered | [One real run](campaign-runs.md), and inference |
| `EntryLog.expect` overflows | Its product stays under 400 million, and the greatest block ran | `GreatestBlockTest` |
| A payee's receipt is charged too little above 89,000 a second | Searches pay for what they read. Nothing that gives that figure was found | Reading |
| Junk pushes out forwarded pieces | It does, at the cost of a round trip. With four of five members sending junk, all reads were answered | Three simulated runs |
| Other safety alarms clear at a restart | P77 promises evidence, and B2234 says why they are not stored | Reading |
| The planner passes over an honest adopter | It takes two faults of four | Reading |
| A lapsed charter's newcomers read on | After the deadline they can only fetch the directory | `LateCharterTest` |
| A rival becomes pending while an opening block awaits its echoes | The first is enacted all the same, even if every node restarts | `LateCharterTest` |
| `--max-holds` falls below many ended holds | 9,000 went, and a restart, a wipe and a replay agreed | `CapacityChangeTest` |
| Nothing recomputes a checkpoint that every executor has lost | None is promised. `ready`, replays and audits go on without it | `CheckpointFilesTest`, and one real run |
| A refusal and a silence make a checkpoint seem lost | The silent peer may be the faulty one, so `ready` cannot wait. The file is fetched once that peer answers | `CheckpointFilesTest` |
| `inspect` and `node fence` give wrong advice | Both texts had been corrected already | One real run |
| An ISO id of over 17 characters beyond the BMP is refused | JDK 25's schema validator refuses it too, so one would make a payee's whole `camt.053` invalid there | That validator |
| `account import` does not check the asset's total | The total has 128 bits | `AccountImportIT` |
| Chaos seed 619 failed once | It is B1297. It fails at `05e40f24`, and passes there with that fix alone | A replay |
| `TransfersBesideStateSyncTest` holds only for some seeds | In 16, no transfer was late, and 33.3 MB took at most 39.7. Three fall under its lower limit, apparently since the replay overtakes the download. Doubling a chunk's timeout while its parts come gave 36.2 and one. That was left out, since a liar could then delay a chunk twice as long | The simulator |
| `InterbankIT` failed once under load | A file that a slow ledger has not opened in 5 s rightly gets 202. The test now repeats it | Paused orderers |
| An absent route's owner stops a CSV run, and a file's payments by other owners' routes | It costs only time: nothing is ended, and a repeat pays once | Reading |
| A route token's ceiling counts payments that are grouped in one request | That is P60's limit. They stay `PDNG`, with the reason | `InterbankIT` |
| Nothing erases a retired node's key | The node holds only one of its copies: see B2370 | Reading |
| A reader resumes with a bare cursor after a forced recovery | Its request is the same whether or not its entries were given up, so it must compare its last one: see B2541 | Reading |
| `follow` compares only its last row | A recovery gives up only a tail. A forged earlier row is P95's limit | Reading |
| f + 1 executors give a true block a false height in the first epoch | No promise covers that many liars, who can halt the ledger anyway. Holders delete nothing, but may say that they are not `ready` | Reading |
| Orderers and storage nodes sign *ready* whatever their heaps | The runbook has them restarted, and a start sizes the heap by the pending charter too. No flood was run against one that was not restarted | Reading, and one real start |
| The launcher refuses a winner's newcomer while a rival is pending | It started, took its seat and voted | Two real runs |
| An executor that is upgraded before its first checkpoint says that its disk was lost | It has kept nothing, and cannot be told from a wiped one | Reading |
| A holder that was given another's pack does not rebuild its proofs | It keeps a wrong file on purpose, for its operator to move away. Both files were back 2 s after that | Four real runs, and `PacksTest` |
| A feed's reader waits at a hole in the gateway's index | P33 to P35 held there | Real processes |
| One lying executor keeps `audit --out` from writing | The audit names it, and a checkpoint would hide the lie from the next: see B2611 | Reading |

## The seeds

The seeds 100001 to 120000 were each run once, on three commits. Fourteen failed, and their causes are fixed. They were not all run again on later code.

| Seeds | Commit | Failures |
|---|---|---|
| The first 6,750 | `34b7ffae` | Ten, all for B2410 |
| The next 6,500 | `14182b5a` | B2443, B2444, and 110003, in which the tests' own equivocator could not reorder a block that has a batch twice |
| The last 6,750 | `16c4952f` | 118163, in which an honest leaver obeyed the switches of its lying successor, and was rightly blamed. It passes there with the simulator's fix alone |

Half an hour of `scripts/fuzz machines` on `34b7ffae` found nothing in 11 million inputs.

## Not settled

- 953 of 1,100 payments once had no answer in [the trial of all bounds](all-bounds.md), on a starved machine. Both later runs that passed answered them all.
- Payments once took 113 s to resume after all of storage had lied. The same lie cost 3 s on `34b7ffae`, and 3 s on `f64c491a`, which recorded it. Each was one run.
- [The executor that once signed other roots](attempts-on-epochs.md) was most likely B1021. A member's new key cuts off its gateway, so the ledger goes idle, and 16 s later the last checkpoint is still from before the change. With B1021 put back, the first such kill diverged. Unchanged code held in 18 kills, 9 of them with such a checkpoint. The old disk is gone, so this is an inference.
- An audit among liars once ended with 1, and [its record is gone](promise-verdicts.md#on-16c4952f-among-liars-and-wrong-clocks). One executor's false root has that effect, rightly, and may have been the cause.
- `TransfersBesideStateSyncTest` and `ChaosRunTest` give one result for one commit, but an unrelated change of schedule can fail them. The first once took 40.2 MB.
- Nemesis verifies no short receipt, and chaos runs mix no versions.
- An edit races a running `pay` of a large file, and may lose. It then says so.
- Once, 5 s into an epoch, `status` had no address for a newcomer that voted. Once, on starved cores, it called a running ledger stopped.
- Six nodes were once still running after a script had ended. Nobody found out whether `down` had missed them.
- While a holder has a wrong pack and no proof file, its status at times omits the advice to move the pack away. It also names only the highest such volume.
- `down` of `936464d3` left running the holders that this release had started in its folder, in three runs of three. The cause was not looked for.
- `inspect` passes a folder that holds another holder's data. The node then refuses to start.

## Left by the work on 0.5.0

- In the simulator at full size, false progress reports beside a flood of stripe requests made one wait 2.2 s while two executors returned. Either lie alone gave 0.7 s. The cause is unknown.
- On a crowded machine executors still make 130,000 to 300,000 single requests for pieces in the drill's restarts, for batches that were not forwarded whole.
- A firewall that shuts out only some members leaves a node `ready`.

## Left by the work on ticks, batches and liars

- While views are slow and all members use their own lanes, [the certificate's room](leaders-and-backlogs.md#what-is-left) limits the rate. Holders could sign a list that the leader chooses.
- A δ of 35 ms shortened six attacks by 0 to 20% on aged links, and lengthened one. It was not taken, since one view in six already times out on a crowded machine.
- An executor on 30,000 volumes spent 61 s of each start asking for checkpoint files that nobody had. A wiped one builds genesis for 3 CPU seconds before it asks for a snapshot.
- With AVX2 but no FMA, the signatures' warm-up runs for ten minutes in vain. `VectorSupport` could check `UseFMA`.
- By reading: a heavy clearing can force a thin batch, and a liar could slow a shared lane that way.

## Left by the work on the rate and on pruning

- Beyond what executors can run, clients copy their parcels and executors run both copies. On separate machines that turned an offer of 250,000 a second into 180,000 saved.
- On real links, stalling leaders beside flooding members [fill every certificate](separate-machines.md#the-trace), and transfers waited up to 11 s. That is the largest gap under attack.
- Ten liars and one slow honest orderer stretch the deadline, and stalling leaders then use all of it.
- After a stall, ragged batches cost about 1 kB each in a certificate. Holders could sign a list that the leader chooses, at about 230 bytes a batch.
- A read of the present asks all 13 executors for their tips, and ignores the 1.7 kB of finalization that comes with each.
- A trial cannot play `replace`.
- The simulator sends no signature hints. Three simulated attacks [became worse](leaders-and-backlogs.md), for a cause that was not traced.
- No test that we ran fails if `DamagedFiles.watch` forgets its list on disk. Only three were tried.

## Left by the work on 0.6.0

These were found by reading, unless a line says otherwise.

Recoveries and pruning:

- A `ReadBack` notice has no epoch, so f + 1 late holders might raise the floor of a new branch. Three tries did not show it, and none had slow links.
- An orderer's floor never falls after a forced recovery. If all keep their disks, holders may wait for a whole volume.
- A second branch within one epoch lowers no floor, and restores no proofs. `ProofPruner.enter` does not cancel a probe of the old branch.
- Before it vouches for a volume, a holder probes one stripe of it. So proofs might be deleted beside manifests that have rotted unseen, which leads to B3357. One try did not show it.
- Any quorum of executors lets an archiver's leaver retire, although most of them have pruned.
- `EntryIndex` and `ClosedEntries` each make a `PageReader` that knows of no gaps. Their callers were not checked.

Memory and limits:

- A disperser's whole parcels once filled its heap with `--dispersers 1`. It did not repeat.
- No run has filled a gateway's requests, connections and caches at once. A whole head with about 2,000 tiny headers is not charged to its request.
- `/v1/drafts` charges nothing for a clearing's proofs or its answer. With 48 at once beside files, a gateway's heap reached 872 of 1,024 MiB, and it did not exit.
- A large payment file may get 429 for as long as bulks keep coming.
- A console's page ends at a whole millisecond, so over 25,000 entries of one account in one block may not be shown.
- Anybody can place holds toward a house, and `clearing draft` must list them all within 30 s.

Drafts and clients:

- With two debtors, the lower median lets one of them decide which holds are for a later day.
- A `pain.001` that declares `utf8`, with no hyphen, and has bytes of Latin-1 is paid, presumably garbled. So it was in 0.5.0.
- A day's reference is normalised, so `part 2²` and `part 22` name one day, and the second is called cleared.
- B3375's remedy, a further hold, gets `register-full` once the debtor has its share of holds, unless its member signs too.
- A bulk that defines an asset in one transaction and closes its issuer in another pays its other rows. The guide forbids such dependence.
- `netting sign` asks nobody, and signs a draft whose window has closed or lies far ahead.
- Any charter makes a return in an open draft fail for good as `unproven-payment`.
- A running TypeScript client reads its store's handovers once, and misses those that another process stores.
- With a wrong `~/.postgresql/root.crt`, `psql` refuses `sslmode=prefer` and `allow`, and `follow` writes. It was seen once. Those modes promise nothing against an impostor.

Operating:

- `node move` writes beside genesis, which the Kubernetes manifest does not make writable. A pod that restarts tries a wrong PIN again.
- The gauge of a crowded machine may misread a container's share of the cores.
- Each was seen once: `key encrypt` accepts a node's key, which must be plain, and a gateway starts without a word on an expired certificate.
