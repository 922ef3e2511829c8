# B3269: with a token for certain accounts, TypeScript never sent a draft that had a deadline

Found by independent testing of the clients and connectors, by a model.

## How it showed

`submitDraft` answered `unknown` at every call, and the trade lapsed.

## Cause

It wanted proof that the ticket was unused. That proof is the record before the ticket, which the gateway hides from such a token.

## Fix

If the gateway says that the ticket is unused and shows no proof, the client takes the ledger's time from a member's book, and sends or calls off all the same. The ledger lets only one transaction use the ticket. After the deadline it asks for the bodies' outcomes. A call-off's own receipt now proves `cancelled`.

## Options that lost

Showing the proof would show another customer's record.

## Cost

Such a token gets `unknown` where another gets `open`. `returnOf` still needs a token for all accounts, since only the member's feed has the proof that a return carries.

## Tests

`hidden-ticket.test.ts` fails without the fix.
