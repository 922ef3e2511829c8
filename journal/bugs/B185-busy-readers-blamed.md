# B185: a member whose honest processes read at once was said to misbehave

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

After an outage, executors logged that an honest member "misbehaved: the sender is over its quota". It ran about ten programs that were
recovering their journals. In the simulator, forty processes that each read sixteen feeds gave the same.

## Cause

The quotas are a member's, but its processes do not know of each other. An executor blamed whichever connection asked when the quota was full, and
dropped the request in silence. A request that a client repeated also took a second place.

## Fix

An executor blames only a connection that is over the member's quota by itself, for entries, reads and watches alike. An indexer answers any other with
`NotIndexed`, so the client asks elsewhere at once, and it keeps a repeated request only once. Too many requests for evidence are blamed on nobody. Whatever is
refused is counted in `granary_refused_requests_total`.

## Cost

A member that floods over several connections is held to the same quotas, but is no longer named in the log. A read or a watch over the quota is still dropped, and asked again.

## Tests

`BusyReadersTest`, whose new case shows that 5,120 requests from forty processes are all answered. `HonestIndexersTest`, `ClientLimitsTest` and `HostileClientTest` still have a flooder blamed.

## Attempts to break it

Only by reading, which found nothing: a connection that is not blamed is still refused by the same quotas. The original test is unchanged but for its mark.
