# B3366: while its HSM is away, a gateway stops reading once executors are replaced

Found by independent testing of the clients and connectors, by a model. It is open.

## How it showed

The HSM was unplugged, and two charters replaced one of four executors each. Every read then got 503, until the HSM was back. At full size it would take five executors. No answer is wrong.

## Cause

Each node has its own challenge, which the member's key must answer. Without the HSM, `ChallengeAnswerer` repeats each node's last answer, and a newcomer has none.

## Why it is open

The challenges are what ends an intruder's access two days after it has last used the HSM. A newcomer would have to accept an answer to other nodes' challenges, with their word that those are recent.
That changes the link's protocol and its argument of safety. No fix has been tried.

## Test

`LinkCredentialTest.aProcessReachesANewNodeWhileItsHsmIsAway`, which is expected to fail.
