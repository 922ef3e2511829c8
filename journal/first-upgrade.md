# The nodes' side of the first upgrade

No upgrade had ever worked. Two builds refused each other's links with advice about firewalls, a node of another protocol was restarted for ever, and no node gave its version.
Payment keys and the echo needed a ledger of 0.2.0 to go on, with one stop and no new genesis.

| Question | Chosen | Rejected |
|---|---|---|
| What shuts out old nodes and payers? | The link's revision. The protocol's version is hashed and signed, so it is frozen | A new version, which would be another network |
| How is another release told from a stranger? | Its certificate is true and names this network, yet the handshake agrees on no link | Offering the old name too, to learn the version. An old node would accept, and count a link that then breaks |
| How does a disk migrate? | One synced write of the header, after the port is bound and before the machine starts. New tables count as empty | Steps with a record of progress, which nothing needed |
| When does systemd give up? | At once on 65, which now covers a genesis of another protocol. Otherwise after 300 starts in an hour | Never restarting on 2, since a disk or an address may only be late |
| How does a copy of a local network start? | Each copy has a name, which seeds the machine's notes of its vote marks | Raising the copy's marks above the machine's notes. Whichever copy ran later would then fence all the orderers of the other |

The first guess was that marks mismatch on another machine. They do not, since that machine remembers nothing. They mismatch where the same ledger has run since, as on
a machine that opens the archive a second time. Ports move only if they are taken, because members' folders have copies of `genesis.json`.

`scripts/old-ledger/make` made the archive that `OldLedgerIT` and `OldPayersIT` open, which has 1 MB. Its void batch holds a transfer with a claim that is sound in every other way.
That 0.2.0 refuses an upgraded disk, and what each release says of the other, was checked once with both programs. The repository has only one of them.
