# B400: every killed gateway or command left 17 MB in the temporary folder

Found by a reviewer who was trying to break an earlier fix.

## How it showed

A machine on which the tests had run many times had 1,678 copies of `librocksdbjni*.so` in `/tmp`. A gateway in a crash loop would fill a disk in the same way, unless systemd's `PrivateTmp` cleared it.
A process with a key in an HSM also left 200 kB. And a gateway, or a command with a journal, needed a `/tmp` that has room and allows code to run.

## Cause

RocksDB and the PKCS#11 wrapper copy their native code to a temporary file, which only an orderly exit deletes. Nodes, and a local network's gateway, were given code that is unpacked once.
`gateway run`, the other commands and applications with the Java client's journal were not.

## Fix

Both libraries now unpack into a folder that is deleted as soon as they are loaded. `scripts/launch` also gives every command the code that a release has unpacked, so there RocksDB makes no copy at all.

## Cost

None. A process that is killed in the moment of unpacking still leaves its copy. The PKCS#11 wrapper is not unpacked in a release, so an HSM still needs a temporary folder that allows code to run.

## Tests

`RocksLibraryTest.aKilledProcessLeavesNoCopy`, `Pkcs11LibraryTest` and `LaunchTest` failed before the fix. `scripts/smoke-release` checks where the gateway's code comes from.

## Attempts to break it

By reading only: a missing temporary folder, a folder that cannot be deleted, and a second load by RocksDB itself. Nothing was found.
