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
