# B2251: a statement's bounds were cut to milliseconds

Fixed. Found by reading, by a model, and then shown by the test below. It broke P58.

A statement whose `to` lay half a millisecond after an entry left that entry out. The gateway and the command rounded both bounds down, but a period includes its start and not its end.

Both are now rounded up. Ledger times are whole milliseconds, so that selects exactly the entries that were asked for. Refusing finer times was rejected, since most languages print them by default. It costs nothing.

`not_after` includes its time, so rounding it down was exact already. A hold's expiry and a draft's opening are still cut, since each is signed as whole milliseconds.

Test: `GatewayIT.aPeriodsBoundMayLieWithinAMillisecond` failed without the fix. The command shares the function, and has no test of its own.
