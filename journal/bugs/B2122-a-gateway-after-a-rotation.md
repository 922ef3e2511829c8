# B2122: an installed gateway never started after its member's key was rotated

Found by independent testing of epochs, by a model.

## How it showed

Every start ended with 2: it could not write `DIR/directory`, or was "not a member" although `contacts` named a running node.

## Cause

To learn its member's number, the gateway opened the folder as a command does, with other addresses and another file than its own client. That lookup also wrote the file a second time, and failed if it could not.

## Fix

`GatewayConfig.directorySource` is the one list: genesis, the folder's directory, the gateway's, and `contacts`. Commands in that folder start from it too, and give the contacts to all their clients.
The gateway keeps what it learns in its data folder, and the second write is gone.

The first fix failed with "not a member". The guess was that the first orderers to answer lagged, so the lookup now waits for an epoch that names the key. That guess was wrong:
the folder's wallet and payment secret read the directory beside genesis for themselves. They are now given the epoch.

## Cost

A folder whose key no charter has named is told so after 13 s, and not 8 s.

## Tests

`MembersIT` starts the gateway after a rotation, and demands that it write nothing beside genesis.

## Attempts to break it

Independent testing of the fix, by a model, found that a command which took a new epoch from its gateway's file never stored it. `verify` then did not call an old receipt historic. It is now stored at once, which no test covers.
