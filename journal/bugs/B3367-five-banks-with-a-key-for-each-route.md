# B3367: five banks with a key for each route cannot net

Found by independent testing of the clients and connectors, by a model. It is open.

## How it showed

The guide said that a netting suits five banks, and that a route's accounts should have a key of their own. With both, `netting draft` needed 22 signatures. Five banks with one key for all of a bank's routes settle.

## Cause

Five banks that all owe each other hand back 20 balances, and a transaction has at most 16 signatures.

## Why it is open

More signatures would change the transaction's format, and so need a version of the protocol. Two transactions would not settle whole or not at all. Neither has been tried.
The guide now says that one key can serve all of a bank's routes, and the error names that and `--without`.

## Test

`NettingTest.fiveBanksNetInOneTransaction`, which is expected to fail. It counts the keys of the netting's payers, and builds no draft.
