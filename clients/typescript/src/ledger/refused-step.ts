import type { Operation } from './operation.ts';

/** As a result has it: the operation's place in the transaction, and the account's among those of the operation. */
export interface RefusedStep {
  readonly step: number;
  readonly party: number;
}

/** Which operation refused a transaction, counted from 0, and over which account. */
export interface RefusalPlace {
  readonly step: number;
  readonly account?: bigint;
  /** Takes the place of `account` if only the record of the operation's hold or asset names that. */
  readonly role?: Role;
}

type Role = 'payer' | 'payee' | 'poster' | 'releaser' | 'issuer';

/** @param operations those of the transaction, or none if it is not at hand */
export function refusalPlace({ step, party }: RefusedStep, operations: readonly Operation[]): RefusalPlace {
  const operation = operations[step];
  const found = operation && accountsOf(operation)[party];
  if (found === undefined) return { step };
  return typeof found === 'bigint' ? { step, account: found } : { step, role: found };
}

function accountsOf(operation: Operation): readonly (bigint | Role)[] {
  switch (operation.type) {
    case 'transfer':
    case 'return':
      return [operation.from, operation.to];
    case 'define-asset':
      return [operation.issuer];
    case 'issue':
      return [operation.to, 'issuer'];
    case 'redeem':
      return [operation.from, 'issuer'];
    case 'open-account':
    case 'set-status':
    case 'rekey':
      return [operation.account];
    case 'place-hold':
      return [operation.from, operation.to, operation.poster, operation.releaser];
    case 'post-hold':
    case 'release-hold':
      return ['payer', 'payee', 'poster', 'releaser'];
    case 'set-restricted':
    case 'set-member-consent':
      return ['issuer'];
    case 'set-account-consent':
    case 'set-issuer-freeze':
      return [operation.account, 'issuer'];
    case 'clear':
      return [operation.house, ...operation.positions.map(({ account }) => account)];
  }
}
