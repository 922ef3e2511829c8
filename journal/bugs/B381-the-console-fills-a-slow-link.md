# B381: the console's requests for blocks filled a slow link

Found by a developer, while fixing another bug.

## How it showed

It was found by reading, while looking for the pattern of [B325](B325-copies-of-pages-fill-a-slow-link.md), and was not run with a real gateway.

## Cause

`BlockSource` gave each orderer 0.7 s, threw away a later answer, and asked the next. An answer has up to a megabyte. So below 12 Mbit/s a gateway that had fallen behind the chain,
or was asked for an old block, used no answer and kept asking for more.

## Fix

`PacedRequests` keeps a request open while it is repeated, so a late answer counts. It asks another orderer after twice the time of the last answer, and backs off to 5 s.

## Cost

From the third silent orderer in a row, each costs the console more than 0.7 s, and up to 5 s. A page of headers that takes over 0.7 s is still not used, but is asked for less often.

## Tests

`PacedRequestsTest`.
