# A bank's day

A model that wrote none of the features tried a **small part** of a bank's day on 9badeae2, from the documents: a local 4/4/4 network, one gateway,
and two accounts at two banks. Each step ran once, on 32 cores shared with the whole test suite (load about 85 a few minutes earlier). Times include the command's start.

| Step | Answer | Seconds |
|---|---|---|
| Define a currency, open two accounts, issue, pay 100.00 | Settled | 0.9 to 1.0 each |
| Freeze the payee as issuer; thaw it | Settled | 1.0; 0.9 |
| Meanwhile pay it; return from it | `frozen-by-issuer` | 1.0; 1.3 |
| Return 30.00; then the whole payment | Settled; `over-returned` | 1.3; 1.4 |
| Return 30.00 twice by HTTP, with a daily limit of 50.00 | Settled; `over-limit` | not timed |
| Withdraw a member's consent; pay it; give consent | Settled; `no-consent`; settled | 1.1; 1.0; 1.0 |
| List the holders | 960.00 and 40.00, of 1,000.00 issued | 1.0 |
| Both statements | Each links both returns to the payment | 1.0 each |
| Audit, 1,401 heights | Passed | 3.0 |

Every answer was the documented one. Reading `ReturnRules`, `TicketRules`, `SpendingTotal` and `OperationRights`, which came before the run, showed no fault.
Against this build, the tutorial of 9fc37213 was not run.

**Not tried, for lack of time:** any large input, bank files, two replicas, drafts with a deadline, an asset's feed, lists of accounts and holds, paged statements,
a token's separate rights, a whole return that settles, the new rules with holds or routes, restarts, snapshots, checkpoints, and 9fc37213's integrator's guide.

## A second day, from the installed release

A model that wrote none of the product did a bank's day on 133b05e7, with the installed release archive and its guides. It read code only to find the causes of what it found.
The ledger was a 4/4/4 trial of four members, founded by the ceremony, with three gateways and PostgreSQL. All shared four cores of a busy machine, often with three commands at once.
Each time is of one run. A command's includes its start, and a small command usually took 2 to 5 s.

| Step | Small | Large |
|---|---|---|
| Import accounts, with count and total | 10 in 3.3 s | 20,000 in 12.6 s |
| Pay a CSV file, with count and total | 2 in 3.3 s | 20,000 in 18.0 s |
| Transfers by HTTP | 1 in 0.2 s | 10,000 in 2.6 s |
| A `pain.001` by HTTP | 5 in 1.8 s | Three requests of 10,000 at once, in 15 to 21 s |
| Across banks, by the other bank's gateway | 1 in 0.3 to 1.2 s | 3,000 in 3.4 s |
| A `camt.053` | 2 entries in 2.0 s | 38,002 in 8.2 s |
| An asset's holders | 3 in 4.1 s | 20,015 in 7.6 s, adding up to what was issued |
| An asset's feed, of 9 entries or fewer | 4.0 s | 6.9 s on a ledger of some 120,000 entries |

`token revoke` took 43 s, as documented.

These gave the documented answers too:

- The ceremony refused a member with too many nodes until a trial was declared. Only governance keys could sign a charter.
- Tokens' separate rights. Two replicas that raced to pay 20,000.00 under a daily limit of 15,000.00 in America/Chicago paid exactly 15,000.00. Another limit began again at its midnight, in a fixed offset chosen to come soon.
- Drafts that settled, expired or were called off, also across a charter. Returns in part and in full, of a route's legs and of a hold's payment.
- An issuer's freeze stopped a lien's collection, and withdrawn consent did not.
- Lists, paged statements, the TypeScript package, and audits from genesis and from a checkpoint.
- Cut files and other mistakes. No error was seen to say falsely that nothing was sent.
- A light load ran through a charter, a wiped executor, a killed replica and the killing of all twelve nodes. Each of its 689 confirmed payments was in PostgreSQL exactly once, and none of the 1,381 refused ones.
  A file of 10,000 rows that the kill interrupted paid each row once.
- The observer key read everything, and the commands and the Java client refused to send with it. So the nodes' own refusal was not reached.
- The integrator's guide ran as printed, and so did that of 9fc37213.

**Found.** No money was lost or paid twice.

1. After a charter, `trade renew` of a draft with a return succeeds, but the new draft is always refused as `unproven-payment`. It keeps the old epoch's proof.
2. `follow` waits without end once a charter has replaced its observer key, and blames the indexers. `docs/sql.md` says that it exits with 2. It does so only if its folder's `directory` is renewed from another folder.
3. `docs/sql.md` still says that `follow` needs the member's key.
4. The integrator's guide shows `accounting had 3 signed` once, but it is printed twice, the second time for the rejected repeat of the file.
5. A command now and then prints three warnings of SLF4J.

All five were then mended: the first two are [B2770](bugs/B2770-a-renewed-return-kept-its-old-proof.md) and [B2771](bugs/B2771-follow-waited-on-a-replaced-key.md). The last has no test, and its cause was only read.

**Not tried:** systemd, containers, a real HSM, IBANs, netting, the tutorial, PostgreSQL over TLS, a change of the clocks, restoring a node from a backup or a machine's snapshot, closed volumes, an upgrade from version 2, and files of more than 20,000 rows.

## A third day, on what the second left out

A model that wrote none of the product used the archive of dae879ecd, unpacked outside any checkout, and its guides. The networks were 4/4/4, on five cores that other networks and builds shared
(the machine's load was 130 to 270). Each step ran once, so the times say little. A small command took 3 to 8 s.

**On a local network with volumes of 16 blocks.** The tutorial ran as printed up to its two programs, its netting included. Then:

| Step | Answer | Seconds |
|---|---|---:|
| A bulk of 900 openings; one of 9,900 issues | All settled, and the holders add up to what was issued | 4.0; 5.8 |
| The same bulk again; with one issue fewer | Settled, with nothing issued twice; `key-reused` | 0.6; 0.2 |
| A bulk of 10,001; with one unknown account; beyond a token's ceiling; under a cancelled key | Each was rejected whole | 0.2 or less |
| `clearing draft` of 20,000 rows among 900 accounts, with one debtor short | Exit 1, naming it and the right amount | 10.3 |
| The same after a further hold, submitted while a creditor was frozen | Refused, naming that creditor | 4.9 |
| Another draft, after the thaw | Settled. All 900 balances matched a separate sum, and no hold was left | 5.6 |
| That file again; a second draft on the same holds | Settled, with nothing moved twice; `hold-spent` | 6.3; 8.5 |
| A `pain.001` of 60,000 payments between IBANs | All settled, and the debtor paid exactly their sum | 33.3 |
| `pay` of 99,900 rows in a ring; again | Every balance as before; nothing sent | 43.1; 12.1 |
| A `camt.053` for two days across Chicago's change of the clocks | The period has both offsets. It had no entries | 7.5 |
| `follow` over TLS with the wrong authority; with the right one | Exit 2; 331,990 entries, whose transfers and clearing net to zero | 8; 31 |
| Three packs deleted from a stopped storage node | Rebuilt byte for byte. The audit passed | |

**An upgrade from 0.4.0.** The release d21de96e founded a ledger by the ceremony. Four callers then sent bulks of ten through the bank's gateway, with a token of that release, while the following happened:

1. The nodes moved to the archive, one seat of all three layers at a time, and then the gateway did.
2. One charter activated version 3. Another named a governance key and an observer, as the changelog says.
3. An orderer, a storage node and an executor were restored from backups. All became `verified` again.
4. An orderer went back to a copy of its data and its vote mark, and was fenced.

All 27,850 transfers settled, no caller got an error other than `retry: same`, and the payee's balance was exactly the sum of what was paid. A quarter of the keys were repeated at the end, and each gave its first answer.
A run that 0.4.0 had paid was not paid again, its receipt verified, no node held evidence, and the audit passed.

**The main job.** An archive has no `bench`, so a checkout's ran against the archive's nodes: 1,000 transfers a second for 60 s, with an executor killed after about 20 s and started again.
All 59,682 were saved, the slowest in 760 ms, and the checker found no violation. In a fresh clone, the README's `demo`, `transfer` and `down` worked. Its `test` was not run.

**The guides of 0.4.0, against this release.**

| Guide | Result |
|---|---|
| The integrator's guide, and the tutorial's commands | They run as printed |
| The tutorial's Java and TypeScript programs | Neither runs unchanged. Each pays after the changelog's step, which is one argument and its import |
| The guides to members, to changing a network and to recovery | They run as printed |

**The bugs of 0.4.0.** The 13 independent scripts that showed B2701 to B2710 now find the product right. That of B2704 has a Java client, and compiled only after the changelog's step.

**Found.** No money was lost or paid twice, and no answer was wrong.

- A `pain.001` payment to an IBAN with wrong check digits stays `PDNG`, like one to any IBAN that the folder lacks. The guide now says so.
- The gateway's guide did not show the body of a bulk of operations, and the tutorial did not say how to follow it from a release. Both now do.
- Three leads of the second day were mended. `hold show` says when an issuer's freeze stops a hold, `gateway token create` refuses an observer's folder, and a route's error no longer names the other bank's `/v1/token`.

**Not tried:** systemd, containers, a real HSM, entries on a day on which the clocks change, and a true snapshot of a virtual machine.
