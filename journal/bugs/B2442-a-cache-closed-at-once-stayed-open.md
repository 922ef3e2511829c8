# B2442: a key cache that was closed at once stayed open

**Fixed.** `RevocationTest` failed once for it, on a loaded machine.

The follower's thread closes the cache. If the follower was closed before that thread first ran, it skipped its loop, and the database stayed open. The same process could then never open that folder again.
The loop now runs at least once.

Test: `PaymentKeysTest.aCacheThatIsClosedAtOnceOpensAgain`. It repeats the race, so it can miss the bug, but cannot fail without it.
