# B313: a disk that tells no size was taken for full

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading the fix of [B53](B53-route-token-fills-disk.md). On a file system that reports no blocks, as ramfs and some FUSE file systems do, every request to sign would get `over-quota` for ever.

## Cause

Java reports no free space both for such a file system and for a folder that it cannot ask about.

## Fix

A disk whose size is also zero counts as unknown, and the reserve does not apply. A write that fails there is still `journal-failed`.

## Cost

On such a file system a caller can fill the disk, within a route's allowance.

## Tests

`DiskReserveTest.aFileSystemThatTellsNoSizeIsNotTakenForFull` fails without it. No gateway was run on such a file system.

## Attempts to break it

By reading only, and none succeeded. A full disk still tells its size, so it is not taken for unknown.
