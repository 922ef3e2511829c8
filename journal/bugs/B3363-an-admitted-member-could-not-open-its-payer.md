# B3363: an admitted member's program could not open `KeyedPayer`

Found by independent testing of the clients and connectors, by a model.

## How it showed

In a folder with only genesis and the member's keys, every start threw "this is no member's first key". A founder with the same files paid.

## Cause

Just after `connect`, the client's epoch is still genesis, which knows no admitted member. The program ended before the handover had been fetched. `PaymentSecret.read` failed alike, and `charter rekey` asked no node.

## Fix

`GranaryClient.connect` waits for the handover if its stored epoch does not know the member, so every use of `client.epoch()` does. If none comes in 30 seconds, the error says that no charter has admitted the member or no node answered.
`charter rekey` asks the nodes if its folder knows of no epoch that named its key.

## Options that lost

Waiting in `KeyedPayer.open` would leave `PaymentSecret.read(file, client.epoch(), member)` broken, which is evaluated first.

## Cost

`connect` blocks for up to 30 seconds in that one case, also if the number is nobody's. It does not for a founder, or once the handover is stored.

## Test

`MembersIT` opens a later member's payer with genesis alone, and rekeys that member with no stored directory.
