# B3: a node wiped the disk that was mounted while it ran

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A node started on a bare mount point, or made its folder again while its failed disk was unmounted for repair. Once the disk was mounted, an ordinary
stop overwrote the real `CURRENT` and deleted the real tables. Nodes that shared a volume all lost their data together.

## Cause

The lock was on a file, but RocksDB and `DataFolder` worked by path, and the path led to another folder by then. `DataFolder.open` also made a missing folder again.

## Fix

`PinnedFolder` gives a path that leads to the locked folder or to nothing: `/proc/self/fd/N`, or, without `/proc`, a link with a random name inside the folder.
The lock, RocksDB, the mark and the setting aside all use it, for nodes and for journals alike.

A synced write is confirmed only if the folder is still at its own path, since the next start would not find it otherwise. So a journal whose folder has gone fails, and a node halts.
The halted node lets go of the old folder, so that its file system can be checked. It waits until a folder with a database is at the path, locks that, and checks whose data it is.

## Cost

Two `stat` calls for each sync. A node whose folder has been replaced by an empty one must be restarted. RocksDB's own messages name `/proc/self/fd/N`, and not the folder.
Without `/proc`, a copy that is made of a running node's folder has the link too, so it must not be moved into place while that same process runs.

## Tests

`LateMountTest`, whose first two cases failed before. `MovedFolderTest` runs with and without `/proc`.
On real processes, an orderer's ext4 volume was unmounted lazily under it. It halted, left the mount point empty, and was `ready` on its own data once the volume was mounted again.

## Attempts to break it

By reading only. A database that a node once made on a bare mount point is taken up again if the disk is unmounted later. That is an old disk, and the rules for old disks apply to it.
The vote mark is written by its plain path, outside the locked folder.
