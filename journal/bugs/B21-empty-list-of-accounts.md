# B21: an empty list of accounts made a token for all accounts

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

`gateway token create --accounts ,`, which a script makes of two empty variables, gave a token without limits.

## Cause

An empty list stood for "all", in the option and in the token's file.

## Fix

The option is refused if it is given and empty, and so is `campaign --only`, the only other option that is split. A token's file says `"unlimited"`, and an empty list
or table there is damage. Empty `names` and `origins` in the gateway's settings already meant none.

## Cost

The files of tokens, and `token list --json`, have changed. Tokens that an older release made without accounts or without ceilings must be made again.

## Tests

`GatewayTokensIT.aListOfNoAccountsDoesNotMeanAllAccounts` and `IssuedTokenTest`.

## Attempts to break it

Nothing was found by reading. `ExitCodeTest.aListOfNoScenariosDoesNotMeanAllOfThem` now covers `--only ,`.
