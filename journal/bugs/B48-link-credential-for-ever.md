# B48. One signature from an HSM connected for ever, and to any network

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

By reading, and then in `LinkCredentialTest`. Whoever had a member's key sign one TLS certificate could connect as that member, and read the whole ledger, for ever.

## Cause

The certificate was the whole credential. It named no network, and nothing in it was fresh.

## Fix

A certificate names its network. After TLS, a node sends a member its challenge of the day, and the member's key must sign that together with its TLS key.
The challenge is a hash of the node's own signature on the day's number, so nobody can answer tomorrow's today. The node takes yesterday's answer too, and ends each link after 6 to 12 hours.
So a moment at the HSM is good for at most two and a half days, by the node's clock.

| Considered | Why not |
|---|---|
| Dates in the certificate | An intruder can have one signed for each period to come |
| A random challenge for each link | It was built first. `HsmGatewayIT` then failed, since a gateway must reach a restarted node while its HSM is away |
| Challenging nodes too | Their keys are files, so whoever can have one sign has the key itself |

## Cost

- One more message each way before a member's link is up, and a new kind of signature. Earlier clients and nodes cannot connect.
- A client asks its key for one signature at a time, which answers all the challenges that are waiting. Faulty nodes that set ever new ones can keep that one going.
- **An HSM that is away for over 12 hours can now cost a client its links,** and so its reads. Meanwhile it reaches only the nodes that it has answered lately.
- Each of a member's links breaks once in 6 to 12 hours, at a time of its own.

## Tests

`LinkCredentialTest` has a certificate for another network, proofs of one and two days ago, an answer that a faulty node relayed, an HSM that goes and one that returns, and the two deadlines.

## Attempts to break it

A second reader found [B286](B286-signer-trouble-costs-links.md). The rest was by reading, and found nothing: closing at each step of the challenge, what a faulty node can make a client hold or sign,
and old answers at the turn of the day. A link now takes one more one-way message to come up, which was not measured.

In a run that was not kept, every IP packet was delayed by 4 s. A node's link came up at the first try after 20 s, and a member's after 28 s. Both then stayed up, idle, for a minute.
