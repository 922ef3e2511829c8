# B2037: two tries of one id left the folder saying `refused:conflict` for a hold that it had placed

Found by independent testing of the clients, by a model.

## How it showed

`hold place --expires +30d --id X` was run again while the first try waited. One settled, and every later retry ended with 1.

## Cause

Each try looked for the id's record, read the ledger, and then replaced the record. So the folder could keep the loser's bytes.

## Fix

A record is created only if there is none, and a try sends what it then reads back. A different request under the same id gets a record of its own.

That helps in one folder only. So a refusal that does not use the id, such as a conflict or a wrong key, now ends with 3 under a given id or for a draft, unless `RivalCheck` proves that no rival did the same:
the id expired unused, the transaction that used it was refused, or it was this folder's own request for something else.

## Cost

A conflict with another folder's settled transaction stays 3, since a receipt shows only the rival's hash. Fetching the rival's body would not settle it, because one request can give different bodies.

## Tests

`SentOrdersTest` plays the race, but uses the new method, so it was not run without the fix. `SettlementIT.aRetryThatIsBuiltAnewAndMeetsItsFirstTryIsNoRefusal` covers the other folder.
