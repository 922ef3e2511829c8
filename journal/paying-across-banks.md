# Paying across banks, and netting

**The problem.** A trial as a bank's integrator paid from `USD@40` to `USD@41`, was refused as `wrong-asset`, and was told nothing more. Two banks'
dollars are two promises, and the ledger is right to keep them apart. [The manual](../docs/interbank.md) has what was built. The options below were
weighed by argument, and nothing here was measured for speed.

| Option | Why not, or why |
|---|---|
| One dollar for all banks | It hides whose promise a balance is, and makes every member stand behind the weakest bank |
| A new operation, by which an account consents in advance to pay out what it is paid | It saves a round trip to the owner. But it adds a rule to the executors, the model and both clients, and needs a new network |
| The payer pays its bank, which pays on later | The money is in between for a while, and a crash there needs a procedure |
| **Two transfers in one transaction, through two accounts of one bank** | Chosen. It is atomic by the rules that exist. The price is the owner's signature on each payment, one for up to 128 |

The owner's signature could have come from `/v1/drafts/sign`. A token that may spend from `out` there can also spend from it with no first leg.
So routes have an endpoint and a right of their own, which sign only an even exchange.

**Netting** could have added up a day's payments from the feeds. That needs a record of which payments have been settled, and a crash between
the settlement and the record settles them twice. The balances are that record already, and the netting transaction clears them as it pays.
Each bank recomputes the draft from its own copy of the scheme, so that a program can sign without trusting the exchange.

## What a review of the first version found

Both flaws came from forgetting that a signature counts for every account that its key governs, and a bank's `accounts.key` governs many.

- **The payer could be robbed.** `route add` took any two accounts. With a stranger's as `in` and one of the folder's own as `out`, the folder
  paid both legs. The accounts must now have the same member and keys, which is checked for each request, since keys change.
- **The owner could be robbed.** The test for a fair body was that its two legs match. But a stranger can name as the payer an account under the route's own
  key, and the owner's one signature then pays both legs. The payer must now exist and share no key with the route, and the window must be open, so that a
  signature cannot be kept until the keys are different.

That left an account that is rekeyed to the route's key within five minutes of a signature, which [was closed later](bugs/B20-route-pays-both-legs.md).
`InterbankIT` makes each of these attacks, with banks that hold only their own keys.

## Not done

- A route has no fee and no rate, and a payment takes one route, never a chain.
- The clients and drafts take no route by themselves.
- The exchange may leave obligations out of a netting. A bank sees that when it signs, but the command does not refuse it.
