import { wellFormed } from '../errors.ts';
import { memberOfAsset } from '../ledger/asset.ts';
import { type AccountStatus, type Keyring, type Operation, originOfMember } from '../ledger/operation.ts';
import type { Body } from '../ledger/transaction.ts';
import type { ReferencedRecords } from './referenced-records.ts';
import { safeText } from './safe-text.ts';

/** An account or a member without whose signature a transaction is refused. */
export interface Party {
  readonly name: string;
  /** The number by which a body names it as its origin. */
  readonly origin: bigint;
  /** The member itself, or the account's. */
  readonly member: number;
  readonly keys: Keyring;
}

/**
 * The party whose id a body uses. One key governs many accounts, so under any other origin a signature could use up a
 * bystander's id. So it could under an account that the body says it opens, since no proof shows that this is new.
 */
export function originOf(body: Body, referenced: ReferencedRecords): Party {
  const party = partiesOf(body, referenced).find(({ origin }) => origin === body.origin);
  wellFormed(party !== undefined && !referenced.isOpenedHere(body.origin), 'its origin is not one of its parties');
  return party;
}

/** Who must sign a body, in the order in which they come up. Where the rules leave a choice, the keys that it names decide. */
export function partiesOf({ operations, signers }: Body, referenced: ReferencedRecords): Party[] {
  const statusSet = new Map<bigint, AccountStatus>();
  const account = (number: bigint) => ({
    name: `account ${number}`,
    origin: number,
    member: referenced.account(number).member,
    keys: referenced.account(number).keys,
  });
  const member = (number: number) => {
    const { name = '', clientKey = '' } = referenced.epoch.members[number] ?? {};
    return {
      name: `${safeText(name)} (member ${number})`,
      origin: originOfMember(number),
      member: number,
      keys: { threshold: 1, keys: [clientKey] },
    };
  };
  const memberOf = (number: bigint) => member(referenced.account(number).member);
  const statusOf = (number: bigint) => statusSet.get(number) ?? referenced.account(number).status;
  const named = ({ keys }: Party) => keys.keys.filter((key) => signers.includes(key)).length;
  const signing = (operation: Operation): Party[] => {
    switch (operation.type) {
      case 'transfer':
      case 'return':
        return [account(operation.from)];
      case 'place-hold':
        return [account(operation.from), ...[memberOf(operation.from)].filter(named)];
      case 'define-asset':
        return [account(operation.issuer), member(memberOfAsset(operation.asset))];
      case 'issue':
      case 'set-restricted':
      case 'set-member-consent':
      case 'set-account-consent':
      case 'set-issuer-freeze':
        return [account(referenced.asset(operation.asset).issuer)];
      case 'redeem':
        return [account(operation.from), account(referenced.asset(operation.asset).issuer)];
      case 'open-account':
        return [memberOf(operation.account)];
      case 'set-status':
        statusSet.set(operation.account, operation.status);
        return [memberOf(operation.account)];
      case 'rekey':
        return [
          account(operation.account),
          ...(statusOf(operation.account) === 'frozen' ? [memberOf(operation.account)] : []),
        ];
      case 'clear':
        return [account(operation.house)];
      case 'post-hold':
        return [account(referenced.terms(operation.hold).poster)];
      case 'release-hold': {
        // The payer's member must join a releaser that is not open, and with it the payee can stand in for the releaser.
        const terms = referenced.terms(operation.hold);
        const [releaser, payee, manager] = [account(terms.releaser), account(terms.to), memberOf(terms.from)];
        if (named(manager) > 0)
          return [named(payee) > 0 && named(releaser) < releaser.keys.threshold ? payee : releaser, manager];
        return statusOf(terms.releaser) === 'open' ? [releaser] : [releaser, manager];
      }
    }
  };
  const all = [...operations.flatMap(signing), ...[...referenced.consentingIssuers].map(account)];
  return [...new Map(all.map((party) => [party.name, party])).values()];
}
