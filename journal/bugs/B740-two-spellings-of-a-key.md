# B740: two spellings of an idempotency key paid twice

`Idempotency-Key` had its outer quotes removed and nothing more. So `c\1` and `"c\\1"` were two keys, and so were `"a"`, `"a";try=2` and `"a", "a"`.

`IdempotencyKey` now reads a quoted header as a string of RFC 9651. It refuses parameters, because ignoring them would make one payment of `"a";n=1` and `"a";n=2`.
A key's old spellings are looked up before a header is called malformed, or its caller would correct it and pay again.

Tests: `IdempotencyKeyTest`, and `GatewayIT.everySpellingOfAKeyIsThatKeyOrIsRefused`.
