# B861: the console showed every newcomer as down

The gateway's monitor asked for the nodes' status over links that began from the new epoch's terms. A charter has no addresses, so once every founder
had gone it reached nobody. Payments were not affected. The console's browser tests found it, when they first ran after a change of epoch. No release had it.

Every client that the gateway opens now starts from its directory. `replacement.test.ts` has the case.
