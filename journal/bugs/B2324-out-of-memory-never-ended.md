# B2324: `pay` never ended after it had run out of memory

A lead from independent testing under stress, by a model.

## How it showed

`pay` of 400,000 rows had a heap of 192 MB. Its client's thread died of `OutOfMemoryError`. Nine minutes later the process still used over two cores, although its timeout was 60 s, and it ignored SIGTERM.

## Cause

The main thread waited for a client that had died without the memory to say so. Only nodes and the gateway ran with `ExitOnOutOfMemoryError`.

## Fix

`scripts/launch` gives that option to every command. The JVM then ends with 3, which is the code for an unknown outcome. With `--json` it first prints an error, from a shell, since Java may be unable to. The same run now ends after 57 s.

## Test

`ExitCodeTest.aJvmThatRunsOutOfHeapEndsAtOnceAndSaysWhy` failed without the fix. It exhausts the heap on the main thread, so it shows the option at work, and not the hang.
