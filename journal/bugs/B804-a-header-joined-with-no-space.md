# B804: a key that a proxy had joined with itself was another key

Found by reading. `a, a` was refused, but HTTP lets a proxy leave out the space. So a retry that had set its header twice would have paid again.

## Fix

A bare key that repeats eight or more characters after a comma is refused too. Shorter ones, such as `1,1`, are more likely to be meant. A quoted key is never in doubt.

## Tests

`IdempotencyKeyTest.aHeaderThatAProxyHasJoinedWithNoSpaceIsRefusedToo`.
