# B12: a hold could be left with no way out

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A lender's member closed the lender's empty account, which was a lien's payee, poster and releaser. Posting and releasing were then
`refused:account-closed`, whoever signed, so another member's customer lost the amount for ever. One customer could also take all its member's
places for holds for good, by naming a closed, an unwilling or its own account as poster and releaser.

## Cause

Only the keys of an open poster or releaser could end a hold without an expiry, and any customer could take any of its member's places.

## Fix

Two rules, which [the ledger's rules](../../docs/ledger.md#holds) give in full.

- If the payer's member signs a release, the keys of the releaser or of the payee are enough, and no status counts. Without one of those two nothing is
  released, so a debtor cannot escape even with every member's help. A frozen releaser's keys may be stolen, so they are still not enough alone.
- A hold that its payer's member has not signed can take a place only while fewer than half are taken.

A hold among one customer's own accounts cannot be told from a real lien or escrow. A member that could release it could free a lien, and one that
could pay it out could spend a buyer's escrow. So those places cannot be taken back, and the second rule keeps the others out of the customer's reach.
For the same reason a lender that is the payee and throws away its keys is treated as one that declines to release. It could have collected the whole amount.

The clients add the member as a party when its key is named, or when the releaser is not open. A gateway's token with limits never gets that signature.

## Cost

The rules changed, so it needs a new network. Beyond half of a member's places, 10,000 as standard, each hold needs the member's signature too. One customer
could still take that half for good, which is [B155](B155-one-account-takes-half.md). In an escrow, the seller and the buyer's member together can now cancel it without the exchange. The money then goes back to the buyer.

## Tests

`StuckHoldTest`: five of its six cases failed before the fix, and the sixth shows that a debtor still cannot escape. The property
`everyOpenHoldCanStillBeEndedByItsReleaserOrItsPayeeWithThePayersMember` in `TradePropertiesTest` failed before it too. `DraftTest`, `draft.test.ts` and
`GatewayTokensIT` cover the parties and the token. On real processes, the original script now ends with the lien released. The simulator's traders now sign in both new ways, and `testbed.model` judges them.

## Attempts to break it

A test showed [B155](B155-one-account-takes-half.md). The rest was judged by reading the rules, the clients and the gateway's limits. No way was found for one party
to strand another's money, nor to release without the keys of the releaser or the payee. These remain, as costs of the rule:

- A lender that is the releaser but not the payee can be passed by the payee and the payer's member. The rules and a draft's summary say so.
- A freeze no longer stops a lender's stolen keys if the payer's member signs with them, and a debtor may itself be that member. The ledger cannot tell this from
  the release that the fix exists for. A rekey stops it, and the rules now say so.
- A gateway's token without limits gets the member's signature on a release. It can have the member sign anything else too.
- A seller that cancels an escrow with the buyer's member gives up only its own claim, and the money goes back to the buyer.
