# B2710: a volume with `fsGroup`, and a password file with two hosts, did not work

**Fixed.** Found by a model, on unchanged processes.

**Volumes.** At each mount, Kubernetes' `fsGroup` opens every file to the pod's group and sets the setgid bit of every folder. The gateway then refused its own token. A key or a folder of keys may now be open to its group if its folder has that bit and that group, and never to others.

**Hosts.** The driver looked in the password file for the whole list of hosts as one name, and reported only the last host's failure. `DatabaseHosts` now tries one host at a time, with its own password and its own default for TLS, and reports a mistake at any host before an outage. An IPv6 address is looked up without its brackets.

**Parameters.** The driver ignores what it does not know, such as `sslcrl`, `hostaddr` and `passfile`. Those are now refused. It also ignored `sslrootcert` under `sslmode=require`, which now verifies as PostgreSQL's own clients do.

**Tests.** `KeyFileTest.onlyTheGroupOfAMountedVolumeMayShareAKey`, `DatabaseUrlTest`, and `FollowIT.aMistakeAtOneHostIsNotHiddenByAnOutageOfAnother`.
