# B2204: `verify` gave a genuine short receipt a forgery's exit code

Found by independent testing of the clients, by a model.

## How it showed

After a charter, a gateway's usual receipt and genesis alone gave exit code 1.

## Cause

`OfflineCheck` told a missing handover from a forgery only in its words.

## Fix

It ends with 3 and `after-correction`, in `evidence check` too. `valid` stays false.

## Cost

A forgery that names an unknown epoch gets 3 as well.

## Tests

`MembersIT` verifies a short receipt with genesis alone. That step failed without the fix.
