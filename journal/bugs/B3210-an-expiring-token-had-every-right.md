# B3210: a token whose only limit was `--expires` had every right

Fixed. Found by independent testing of the rules, by a model. It broke P60.

## How it showed

`--may sign --expires +30d` made a token that issued money and put an account under a foreign key, which outlasts the token.

## Cause

The command counted an expiry as a limit, and the token's grant did not.

## Fix

The grant itself says whether it is limited, and the command asks it. A new token that only expires is limited: `sign` means `route,pay`, and it cannot rekey, clear or have the member sign for a hold.
`--unlimited` may now go with `--expires`, for a token that needs those. Refusing `sign` with only an expiry lost, because `pay` would still have cleared, against the manual.

The token's file has a new field, `limited`. A file without it is read as before, so stored tokens keep their rights.

## Cost

`--may rekey --expires` needs `--unlimited` too. A replica of 0.5.0 ignores the field, and so lets such a token clear.

## Tests

`PaymentGateIT.anExpiryAloneGrantsNoRight`, and `IssuedTokenTest.aTokenOfRelease05ThatOnlyExpiresKeepsEveryRightAndANewOneStaysLimited`. `GatewayTokensIT` made a token with `--may rekey --expires`, and now adds `--unlimited`.
