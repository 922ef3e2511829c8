# B670: `pay` ended with 2 for a paid file whose paid rows were garbled

Found by a tester of earlier fixes, on real processes.

## How it showed

A file was paid. Its row was then garbled, and a new, readable one added. From the same path, `pay` ended with 2, which says that no try has sent anything.

## Cause

Once any row could be read, only the readable rows were compared with earlier runs.

## Fix

A file with any row that cannot be read is also judged as one with no readable row is: by its path, and by the runs whose path is lost.

## Cost

A new file with a mistyped row ends with 3, and not 2, if an earlier run was read from the same path.

## Tests

`SettlementIT` has the case among its retries that cannot start, and it fails without the fix.

## Attempts to break it

For another tester the case held. A paid row that is changed into a readable one, to an account that does not exist, still ends with 2. That was seen once, and not followed up.
