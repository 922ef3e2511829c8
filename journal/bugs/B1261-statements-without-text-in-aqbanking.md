# B1261: AqBanking imported entries without their text

Fixed. AqBanking 6.5.3, with which GnuCash imports, read the amounts, balances and ids of a `camt.053`, but does not look for `Ustrd` under `TxDtls`. An entry's text is now in `AddtlNtryInf` too.
