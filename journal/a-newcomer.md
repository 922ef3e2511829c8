# A newcomer

A model that had written none of the code tried three tasks on `7d555eddc`, from the README and what it links. Each ran once.

## Finding three rules

| Rule | Class | Found through |
|---|---|---|
| A transfer that would overdraw is refused | `TransferRules.validate` | The tour in `CONTRIBUTING.md` |
| An orderer never signs two conflicting votes | `VoteSigner` | The tour, and ordering's `package-info` |
| A storage node takes only so many unordered batches of a lane | `LaneQuotas.admits` | Storage's `package-info`, and `MAX_UNORDERED` in the parameters. `CONTRIBUTING.md` had no row for it, and now has |

## Adding an operation

The operation moved an account's whole balance. Every module compiled with `-Dquick`, and one test of the rule passed. The code was then thrown away.
Twelve switches in the clients and the simulator got only a stub. The TypeScript client, the vectors and the static checks were not tried.

The guide left out these, and now names them:

- **The operation must override `version()`.** The default is the first version, and the compiler does not ask.
- `Operation` does not show every tag in use: 11 is a claim's, and 16 a ticket's.
- `StepAccounts`, `OperationFields`, and the gateway's `OperationRights` and `SpendingTotal` must handle it.
- The compiler showed one switch in each build, so thirteen builds failed before one passed.
- No example of a rule's test was named.

`BalanceChanges`, `ReferencedRecords`, `OperationDescriptions`, `RequiredSigners`, `ModelRules`, `ModelVersions`, `Market` and `TraderKeys` also changed. The guide names their packages, which was enough.

## Replacing an executor's disk

The network was a local one of twelve nodes. `status --confirm` took 67 s. The manual's `node replace` then refused the network's folder, as "not a member's folder", and no page that the reader had opened said where a local node's data lies. The manual now gives the steps.

With an empty `data/`, the executor was `ready` and `verified` 20 s after the command to start it, at height 202. With another executor stopped, so that the quorum needed this one, a transfer settled.
`audit` found its roots right at all 248 heights. A member's own folder and systemd were not tried.
