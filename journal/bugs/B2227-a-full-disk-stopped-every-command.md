# B2227: after a change of epoch, a full disk stopped every command in a gateway's folder

Found by an independent reading of the fix for B2122, by a model. That fix caused it.

## How it showed

The folder's gateway knew a newer epoch than its `directory` did, and no file could be written. Opening the folder failed, so not even `status` or `token revoke` could run.

## Cause

`MemberLedgerAccess` copied what the gateway knew with the call that nodes use, for which a failed write is an error.

## Fix

Commands and clients now share `DirectoryFile.writeForClient`, which only logs a failure.

## Test

`MembersIT` opens such a folder by a name that leaves no room for a temporary file's. It failed without the fix.
