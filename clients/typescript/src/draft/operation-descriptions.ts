import { instant } from '../codec/instant.ts';
import { type AssetId, formatAmount, type Goods, memberOfAsset } from '../ledger/asset.ts';
import type { IssuerPowers } from '../ledger/issuer-powers.ts';
import type { Keyring, Operation } from '../ledger/operation.ts';
import type { ReferencedRecords } from './referenced-records.ts';
import { safeText } from './safe-text.ts';

/** One sentence for an operation, with every one of its fields in it. The `granary` command says the same. */
export function sentenceOf(operation: Operation, referenced: ReferencedRecords): string {
  const account = (number: bigint) =>
    `account ${number} at ${memberName(referenced.account(number).member, referenced)}`;
  const amount = (minorUnits: bigint, holder: bigint) => amountIn(holder, minorUnits, referenced);
  const warningAbout = (asset: AssetId) => warning(asset, referenced.asset(asset).powers);
  switch (operation.type) {
    case 'transfer': {
      const { from, to } = operation;
      return `Pay ${amount(operation.amount, from)} from ${account(from)} to ${account(to)}.`;
    }
    case 'define-asset': {
      const { asset, goods, issuer, powers = [] } = operation;
      return `Define ${asset} as ${goodsInWords(goods)}. Only ${account(issuer)} may issue and redeem it.${warning(asset, powers)}`;
    }
    case 'return': {
      const { from, to, payment, sequence } = operation;
      return `Return ${amount(operation.amount, from)} from ${account(from)} to ${account(to)}, of payment ${payment} (entry ${sequence}).`;
    }
    case 'issue':
      return `Issue ${amount(operation.amount, operation.to)} to ${account(operation.to)}.`;
    case 'redeem':
      return `Redeem ${amount(operation.amount, operation.from)} from ${account(operation.from)}.`;
    case 'open-account': {
      const { account: number, asset, keys } = operation;
      return `Open ${account(number)} to hold ${asset}, under ${keysInWords(keys)}.${warningAbout(asset)}${openingMayMean(number, asset, referenced)}`;
    }
    case 'set-status': {
      const which = account(operation.account);
      return { open: `Thaw ${which}.`, frozen: `Freeze ${which}.`, closed: `Close ${which}, for good.` }[
        operation.status
      ];
    }
    case 'rekey':
      return `Put ${account(operation.account)} under ${keysInWords(operation.keys)}, in place of its present keys. If it is frozen, its member's signature allows this.`;
    case 'place-hold': {
      const { from, to, poster, releaser, expiresMillis } = operation;
      const expiry = expiresMillis === 0n ? 'never expires' : `expires after ${instant(expiresMillis)}`;
      const held = `Hold ${amount(operation.amount, from)} in ${account(from)} for ${account(to)}.`;
      return `${held} It can be paid out by ${account(poster)} and released by ${account(releaser)}, and ${expiry}. The payee and the payer's member together can release it too.${warningAbout(referenced.account(from).asset)}`;
    }
    case 'post-hold': {
      const { from, to } = referenced.terms(operation.hold);
      const paid = amount(operation.amount, from);
      return `Pay ${paid} from ${account(from)} to ${account(to)}, out of hold ${operation.hold}.`;
    }
    case 'release-hold': {
      const terms = referenced.terms(operation.hold);
      const held = `the ${amount(terms.amount, terms.from)} held for ${account(terms.to)}`;
      return `Release to ${account(terms.from)} what is left of ${held} in hold ${operation.hold}.`;
    }
    case 'clear': {
      const { house, positions } = operation;
      const lines = positions.map(({ account: number, amount: net, hold }) => {
        const what = net < 0n ? `pays ${amount(-net, house)}` : `gets ${amount(net, house)}`;
        if (hold === undefined) return `\n     Account ${number} ${what}.`;
        const terms = referenced.termsAtHand(hold);
        const worth = terms === undefined ? 'AN UNPROVEN AMOUNT' : amount(terms.amount, house);
        return `\n     Account ${number} ${what}, with hold ${hold} of ${worth}, which ends.`;
      });
      return `Clear these positions through ${account(house)}. Each hold ends, and gives back what it has not paid. From version 4 of the protocol on, if the transaction only clears and all its houses have the same keys, the house keeps what an account cannot be paid.${lines.join('')}`;
    }
    case 'set-restricted':
      return operation.restricted
        ? `Require the issuer's consent to other members' new accounts in ${operation.asset}.`
        : `Let members open accounts in ${operation.asset} without the issuer's consent.`;
    case 'set-member-consent': {
      const member = `${memberName(operation.member, referenced)} (member ${operation.member})`;
      return {
        unset: `Treat ${member} like any other member in ${operation.asset}.`,
        given: `Consent to any accounts in ${operation.asset} at ${member}.`,
        withdrawn: `Withdraw consent to all accounts in ${operation.asset} at ${member}. They can pay, but not be paid.`,
      }[operation.consent];
    }
    case 'set-account-consent':
      return operation.consent === 'given'
        ? `Consent again to ${account(operation.account)} holding ${operation.asset}.`
        : `Withdraw consent to ${account(operation.account)} holding ${operation.asset}. It can pay, but not be paid.`;
    case 'set-issuer-freeze':
      return `${operation.frozen ? 'Freeze' : 'Thaw'} ${account(operation.account)}, as the issuer of ${operation.asset}.`;
  }
}

/** The asset's restriction and the members may have changed since the proofs, so these sentences rest on neither. */
function openingMayMean(number: bigint, asset: AssetId, referenced: ReferencedRecords): string {
  const { issuer, powers } = referenced.asset(asset);
  const mayChangeMember = referenced.epoch.numbering.isKeptForLaterMember(number);
  const mayNeedConsent =
    powers.includes('consent') && (referenced.account(number).member !== memberOfAsset(asset) || mayChangeMember);
  const consent = ` A signature by the keys of account ${issuer}, the issuer, is its consent to this account.`;
  const member = ' A member that is admitted later may get this number, and the account would then be at that member.';
  return (mayNeedConsent ? consent : '') + (mayChangeMember ? member : '');
}

/** What the issuer may do to the asset's holders, which a lender must read. Each sentence follows a space. */
function warning(asset: AssetId, powers: IssuerPowers): string {
  const consent = ` The issuer of ${asset} decides who may open an account in it, and who may be paid.`;
  const freeze = ` The issuer of ${asset} may freeze any account in it, for as long as it likes, and no hold can then be paid out of that account or into it.`;
  return (powers.includes('consent') ? consent : '') + (powers.includes('freeze') ? freeze : '');
}

export function goodsInWords(goods: Goods): string {
  const what =
    goods.type === 'currency'
      ? goods.name
      : `${goods.commodity}, grade ${goods.grade}, crop of ${goods.cropYear}, in ${goods.measure}`;
  return `${what}, counted to ${formatAmount(1n, goods.scale)}`;
}

export function memberName(member: number, { epoch }: ReferencedRecords): string {
  return safeText(epoch.members[member]?.name ?? '');
}

/** An amount of whatever an account holds, with commas between the thousands. */
export function amountIn(account: bigint, minorUnits: bigint, referenced: ReferencedRecords): string {
  const { asset } = referenced.account(account);
  const plain = formatAmount(minorUnits, referenced.scale(asset));
  return `${plain.replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ','))} ${asset}`;
}

/** In full, because a key that starts like another is cheap to find. */
function keysInWords({ threshold, keys }: Keyring): string {
  return keys.length === 1 ? `the key ${keys[0]}` : `any ${threshold} of the keys ${keys.join(', ')}`;
}
