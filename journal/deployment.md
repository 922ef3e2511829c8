# Deployment: members' own keys and machines

The local network derives every key from one secret, in one folder. Members who trust nobody need a founding in which no
private key changes hands, and a node that an operator can install without knowing the JVM. The options below were weighed
by argument; only "What was run" is measurement. [Operations](../docs/operations.md) is the result.

## Signing genesis

The signatures are over the network's hash and are kept beside it in the JSON, outside what is hashed. Hashing them in
would rename the network with each signature, and members could not compare the hash before they sign. A node demands all of
them, not a quorum: a member's signature is the only evidence that its nodes and its opening balances are really its own.
`verify` does not demand them. A forger would sign a forged genesis with its own keys, so they would prove nothing there.

The member's client key signs. A separate founding key, kept offline, would be better hygiene, but would change the hashed
format, and has nothing more to sign until membership can change.

**What an assembler can do.** It can alter a member's part, and `sign` then refuses, since it compares that part with the
member's own description. It can also replace a whole member with a key of its own, and sign for it. No file can reveal that
to the others, so `sign` takes the hash as an argument, and members must tell it to each other. Addresses are unsigned, so
that a node can move; a false one costs a link and nothing else.

**Proof of keys.** The member's key and each node's sign the whole description, so a proof cannot be lifted into another.
Accounts' keys give no proof. They may be customers', in their thousands, and a wrong one locks only its own account.

## The first record, exactly once

An empty disk must always mean a loss ([the fence](fence.md)), so something must write a first record, and never twice.

| Option | Why not |
|---|---|
| A node writes it at its first start | It cannot tell its first start from a lost disk |
| A `first_start` setting or flag | It stays in the file, and hides the first real loss |
| The ceremony leaves ready node folders in the member's folder | The natural way to replace a machine is to copy that folder again, which is a hidden rollback |
| Ask the peers whether this node has voted | Not while founding, when none is up; and the start check already does what it can |
| **A mark in the member's folder, spent when the node's folder is made** | Chosen |

The mark is removed and synced before the new folder gets its key, so an interrupted `node create` leaves nothing that can
run. `node replace` spends it too. Still open: a copy of a node's folder, or of the member's folder from before `create`,
is a backup like any other. Only the start check and the operator's `node fence` guard against those.

For the same reason `node.toml` refuses a data folder that does not exist. A mistyped path or an unmounted disk would
otherwise pass for a loss, and going back to the real data afterwards would be a rollback. An empty mount point still
passes, so the unit has `RequiresMountsFor`.

## JVM options

They depend on the layer, which only the key and genesis tell, and a JVM cannot change its own.

| Option | Why not |
|---|---|
| The layer in the TOML, and the options in the shell script | Two copies of the options, and TOML parsed by bash |
| A parent JVM that starts the node | A second process for ever, and signals to pass on |
| **A short JVM prints the command, and the script becomes it** | Chosen. It costs a second JVM start, and checks the configuration on the way |

`JvmOptions` serves local networks too. The options for a machine of one's own are reasoned, not tuned: the full compiler,
a larger heap, and for an executor half of the memory, since its heap sets the rate that it sustains.

The same script leaves `testbed.jar` and `cli.jar` off a node's class path. That is why the production node has a module of
its own: the liars are not switched off, they are absent. The native libraries are unpacked when the archive is built, so a
node writes no code and runs with a read-only installation and a `noexec` `/tmp`.

tomlj was chosen over Jackson's TOML reader because it gives the line of each key, and not only of a syntax error.

## What was run

- The archive is 95 MB. `scripts/smoke-release` passed in a network namespace with nothing but loopback.
- Every command block of the operations guide was cut from the page and run, with four members on one machine.
- **The unit has not run under systemd**, which that machine did not have as its init. `systemd-analyze verify` (252) accepts
  it, and `systemd-analyze security` scores its exposure 1.4 of 10. A stand-in for `systemctl` and `journalctl` ran its
  command as the unprivileged user, with no capabilities and only `data/` writable. Under `strace`, a storage node and an
  executor started, settled a transfer and stopped. Of the 102 system calls seen, the unit's filter forbids three
  (`capset`, `setgroups`, `setresuid`), which are the ones that the stand-in drops its privileges with.
