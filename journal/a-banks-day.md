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
