# B646: a gateway that was being stopped answered `internal`, or logged that its journal had failed

Found by a tester who checked the promises, on real processes.

## How it showed

SIGTERM came to a busy gateway that was short of processors. In 4 of 16 stops some valid requests got 500 `internal`. Once, the log had an error and a stack trace that blamed the journal, which failed the check of the promises.
Every answer said to retry with the same key, and no money was at risk.

## Cause

`Gateway.close` waits for no request. Those in progress found their connections or the journal closed, and `ErrorMapper` took that for a fault or a failed disk.

## Fix

The first step of `close` tells `ErrorMapper`. From then on an unforeseen failure, or a 5xx of the HTTP server's own, is answered with `unanswered` and is not logged. The advice is the same, and so is the order of closing.

## Cost

A true fault in the moments of a stop is not logged for its request.

## Tests

`ErrorMapperTest.aStoppingGatewayBlamesNeitherItselfNorItsJournal`, which failed without the fix. It does not show that `close` makes the call, and only the tester's script does.
Nobody has been able to repeat the logged error on real processes.

## Attempts to break it

Another tester's 20 stops under load gave no 500 and no logged error, and 2,727 keys and 100 files were each paid once.
