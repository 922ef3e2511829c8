# B3365: `charter rekey` took a member's key out of its HSM

Found by independent testing of the clients and connectors, by a model.

## How it showed

The runbook's command wrote a plain `member.next.key`, although `member.key` was in an HSM or encrypted. Nothing said so.

## Cause

`KeyRotation` took the option's default, whatever the present key was.

## Fix

Without `--hsm` or `--encrypt`, the next key is protected as the present one is: in the same token, or under a passphrase.

## Options that lost

Refusing unless the choice is stated would stop the runbook's command during an incident.

## Cost

The command can no longer replace a protected key by a plain one. A member whose HSM has gone gives `--encrypt`, or `--hsm` with another token.

## Test

`HsmKeysIT.membersWithKeysInAnHsmFoundANetwork` ends with the runbook's command.
