# B145: a file that failed to open once made a node set a sound disk aside

Found by a reviewer who was trying to break an earlier fix.

## How it showed

It was found by making each system call of an opening fail in turn, while trying to break [B4](B4-hole-in-the-store.md). One `EMFILE` or `EIO` on `CURRENT` or the `MANIFEST` gave
"writes are missing from the middle", which is damage. A little later in the opening it gave unreadable data, which is exit code 65.

## Cause

RocksDB's Java binding returns an empty list of column families if it fails to read them, and no error. The check then opened only the default family, and missed the other's commits.
RocksDB also reports a failure to open `CURRENT` as an invalid argument.

## Fix

Only a list that names the default family alone is believed. An error that wraps an I/O error, or blames direct I/O, is a failure of the disk, so the node halts and tries again.

## Cost

None.

## Tests

`PassingFailureTest`, which failed before. The calls were made to fail again, once and for good, with `EMFILE` at 60 places and `EIO` at 247. None gave damage or unreadable data, or lost a write.

## Attempts to break it

A second reader read the change, ran nothing, and found no way to take a sound disk for damaged. One suspicion is untested. If the list of families fails to be read once, in a store whose creation was cut short,
the opening asks for a family that is not there. That may stop the node with code 65 until it is started again. Such a store holds no data.
