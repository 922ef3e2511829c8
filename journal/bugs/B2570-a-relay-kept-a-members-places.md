# B2570: a relay at a gone founder's address locked a member out

**Fixed.** Found by independent testing of the core with lying programs, by a model.

While a gateway could reach too few nodes, it dialed the addresses of founders that had been replaced. Whoever had such an address, and no key at all, passed those dials on to the executors and never closed them.
The member's 64 places at each executor were then gone for hours, and its gateway answered 503 long after the outage.

**Cause.** [B42](B42-relayed-handshake.md) made a dialer refuse every node but the one that it dialed. A dial by chance, to a founder's address or to a contact, has to accept any node. The dialer closed such a link after 30 s, but only the relay saw that.

**Fix.** A member that has no place left gets the place of its most silent connection, if that has sent no whole message for 10 s. A relay can keep a connection open, but has nothing to say on it except what the client sent in those 30 s. A relay that passed that on slowly was tried once, and never held all the places.

Refusing known nodes at a founder's address was the other option. It would have left contacts open to the same relay, and a directory that was fetched in part has nodes without addresses.

**Cost.** A member that really has over 64 idle connections now sees them take turns, where the last was refused for good.

**Test.** `LinkLimitsTest.connectionsThatOutliveTheirClientsGiveWayToANewOneButTheOldestStaysWhileItSpeaks` fails without the fix. The case on real processes now has the member served.
