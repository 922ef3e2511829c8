# B298. The class cache was never made

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

A full local network warned that the training run had failed, and its nodes started without the cache. It failed in the same way on 161867cf, so no later change is the cause.

## Cause

The training itself succeeded. But the JVM (25.0.3) left out `java.lang.annotation.Annotation`, which it had found unlinked during the run. It cannot start without that class, so it crashed when it assembled the cache.

## Fix

The training run links that class before anything else.

## Cost

`ClassCacheIT` takes about half a minute.

## Tests

`ClassCacheIT` makes the cache from the jars with a node's options, and fails without the fix.
