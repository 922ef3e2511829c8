# B286. Trouble with a member's signer cost more links than it had to

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In three ways, since [B48's fix](B48-link-credential-for-ever.md):

1. A signer threw something other than `SignerUnavailableException`, once. The client never answered a new challenge again, and so would have lost every link for good.
2. A process could not open another client while its HSM was away, as it could before. A gateway opens some on demand.
3. Clients whose HSM hung took all the threads for handshakes, so that no other client in the process could connect meanwhile.

## Cause

`ChallengeAnswerer` stayed busy after such a failure, kept its answers to itself, and signed on the threads for handshakes.

## Fix

Any failure of the signer is retried. A process's clients share their answers. Each client signs on a thread of its own.

## Cost

A short-lived thread for each signature.

## Tests

`LinkCredentialTest` has a case for each, and all three failed before the fix.

## Attempts to break it

Only by reading. A signer that never returns would keep its client from answering new challenges, but the HSM's signer gives up after 5 s. A certificate names its network, so shared answers do not cross networks.
