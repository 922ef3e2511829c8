# Version 3 of the protocol

## The problem

[The waiting work](unreleased-controls.md) was written as a part of version 2, which 0.4.0 has since frozen. Release 0.4.0 cannot parse a charge, a ticket, a return or an issuer's power, and calls a batch with one void.
A newer executor that ran such a batch would sign another root. So one member could have split the executors in the middle of a rolling upgrade, and no audit could have replayed an old void batch.

## Where the gate is

The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Each rule asks for the version, and refuses | A refusal is a result, where 0.4.0 has none for the whole batch. The roots would differ. Every later rule would also have to remember to ask |
| The parser takes a version | Receipts, drafts and the console parse transactions with no epoch at hand |
| A new tag in the batch's header, so that the verdict depends on the bytes alone | 0.4.0 cannot parse that header, so holders and orderers would each need a gate too |
| **`TransactionBody.version()`, which `BatchVerifier` compares with the version of the header's epoch** | |

Executors, holders that check a void batch, dispersers, evidence and the audit all judge through that class, so they cannot differ. A batch can be ordered only in the epoch that its header names, so a later verifier gives an old batch its old verdict.
The rules need no gate: without the new transactions no new record can arise, and every old record keeps its bytes. The check is made on each group of 32 transactions as it is parsed, so even the fault's name is the one that 0.4.0 gives.
A plain transfer pays one more call of a method that returns a constant. That was not timed.

## Clients

A client that dispersed such a transaction would void its own batch, and lose its lane for ten minutes. So `ClientMachine.submit` answers `inactive-version`, and a draft is refused before anybody signs it.
The client's own epoch may be old, since a command's folder may not have been used since the activation. So it confirms the epoch before it refuses. For the same reason, a command's check of the bytes leaves the version to the client.

Lists and assets' feeds change no rule, but an executor of 0.4.0 does not know their requests. Clients refuse them until the activation, which shows that every node has the new release. Executors have no gate for them, since they only answer.

## What shows it

- `vectors/trade.csv` is byte for byte that of 0.4.0. The waiting work had rewritten it, so its additions went to `trade-3.csv`, on a network of version 3.
- `ClaimVerdictsTest` has each new thing malformed in a batch of version 2. `ThirdVersionTest` has the client, the disperser, a void batch that stays void in a replay, and trading through the activation.
- Twelve chaos runs of version 2 with trading (seeds 500 to 511, small) gave the same hash of their whole trace under this code and under 0.4.0. That covers every message of some 875,000 events. It was a single comparison, before the speed work of 0.5.0, and is no test.
- `scripts/nemesis/drill --from-0.4` passed on 4/4/4 real processes. Callers paid throughout, while each node of 0.4.0 was killed and came back in this release, one went back, and `amend --protocol-version 3` waited for it.
  A definition with powers got `inactive-version` before the activation, and settled after it. The audit reached the sealed root. No void batch was sent into that mixed network.
- Ledgers made by `9fc37213`, `936464d3` and 0.4.0, with assets, holds, refusals, keys and paid files, opened whole under this code, and their audits reached the sealed roots.
- The model voids such a batch by a list of its own, `ModelVersions`.
- One chaos run in ten, from seed 40,000, starts with version 2 and activates version 3 during its storm.
  At first its nodes could lie beforehand, and seed 640011 never activated: a faulty orderer did not sign *ready*. That is the documented rule, whose remedy is to expel the node, so the run demanded too much.
  Until the activation, those runs now have crashes, pauses and partitions, but no liars. No chaos run covers the expulsion before an activation.

The drill `from-0.4` passed again on `a92731a8`, which also has the new messages between the layers. A ledger that `d21de96e` had made opened whole there, and its audit passed.
