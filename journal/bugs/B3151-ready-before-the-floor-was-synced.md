# B3151: a node was ready a moment before its floor was synced

**Fixed** before any release. Found by the chaos seed 70000246 on `dae879ecd`. Nothing could be lost, since the holders' packs had those blocks.

An orderer lacked a file of blocks, and then learnt that it could prune it. It forgot the damage at once, and said `ready` while the new floor was still on its way to the disk.
A loss of power just then would have brought the damage back. Orderers and executors now forget it once the floor is synced.

`DeletingFilesTest.aDamagedFileIsForgottenOnlyOnceTheFloorAboveItIsSynced` fails without the fix.
