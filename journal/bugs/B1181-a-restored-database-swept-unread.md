# B1181: a restored database deleted its pieces in favour of packs that it had not read

Found by reading. No release had it.

## Cause

A database without a list of volumes was taken for a new one, which adopts the packs beside it by their names alone. But a backup from 0.2.0 has no such list either. Put back beside newer files, it
deleted all the pieces that those should have. If a damaged pack was the reason for restoring it, the good copy was gone before the scrubber met the damage.

## Fix

Only a database that has followed no block adopts files unread. Any other closes its volumes itself, and deletes a piece only after it has checked that volume's pack.
`PacksTest.aDatabaseFromBeforeTheFirstPackKeepsItsPiecesUntilThePacksHaveBeenRead` covers it.

## Cost

Such a holder converts its history again. Files that prove the same are left in place.
