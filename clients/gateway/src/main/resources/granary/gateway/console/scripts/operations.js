/** A transaction's operations in words. Scales come from accounts and assets that this browser has verified. */

import { h } from './dom.js';
import { amount, capital, dateTime, number, spaced } from './format.js';
import { ledger } from './gateway.js';
import { accountLink, assetLink, holdLink } from './parts.js';

const STATUS_VERBS = { open: 'Thaw', frozen: 'Freeze', closed: 'Close' };
const CONSENT_VERBS = { unset: 'Unset', given: 'Give', withdrawn: 'Withdraw' };

export async function scaleOf(asset) {
  return (await (await ledger()).client.asset(asset)).value?.goods.scale;
}

export function goodsInWords(goods) {
  return goods.type === 'currency'
    ? goods.name
    : `${goods.commodity}, ${goods.grade}, ${goods.cropYear}, in ${goods.measure}`;
}

export function operationList({ body }) {
  if (body.operations.length === 0) {
    return h('p', `${body.ticket ? 'The cancellation of a draft' : 'A note on a payment key'}, which moves nothing.`);
  }
  return h(
    'ol.operations',
    body.operations.map((operation, step) => h('li', inWords(operation, `${body.origin}.${body.id}.${step}`))),
  );
}

/** With no lookups, for long lists. */
export function summary({ body: { operations, ticket } }) {
  const [first] = operations;
  if (first === undefined) return ticket ? 'Cancellation of a draft' : 'Note on a payment key';
  if (operations.length > 1) return `${operations.length} operations`;
  return first.type === 'transfer'
    ? ['Transfer from ', accountLink(first.from), ' to ', accountLink(first.to)]
    : capital(spaced(first.type));
}

function inWords(operation, ownHold) {
  const account = (which) => accountLink(which, `account ${which}`);
  const keys = ({ threshold, keys: all }) => (all.length === 1 ? 'one key' : `${threshold} of ${all.length} keys`);
  const { from, to, asset, hold } = operation;
  switch (operation.type) {
    case 'transfer':
      return ['Pay ', sum(operation), ' from ', account(from), ' to ', account(to)];
    case 'define-asset':
      return [
        'Define ',
        assetLink(asset),
        ` (${goodsInWords(operation.goods)}${operation.powers ? `, with the powers: ${operation.powers.join(', ')}` : ''}), issued by `,
        account(operation.issuer),
      ];
    case 'return':
      return [
        'Return ',
        sum(operation),
        ' from ',
        account(from),
        ' to ',
        account(to),
        `, of payment ${operation.payment}`,
      ];
    case 'issue':
      return ['Issue ', sum(operation), ' to ', account(to)];
    case 'redeem':
      return ['Redeem ', sum(operation), ' from ', account(from)];
    case 'open-account':
      return ['Open ', account(operation.account), ' for ', assetLink(asset), `, with ${keys(operation.keys)}`];
    case 'set-status':
      return [`${STATUS_VERBS[operation.status]} `, account(operation.account)];
    case 'rekey':
      return ['Have ', account(operation.account), ` signed for by ${keys(operation.keys)} from now on`];
    case 'place-hold': {
      const until = operation.expiresMillis === 0n ? '' : ` until ${dateTime(operation.expiresMillis)} UTC`;
      return [
        'Place a ',
        holdLink(ownHold, 'hold'),
        ' of ',
        sum(operation),
        ' on ',
        account(from),
        ' for ',
        account(to),
        until,
      ];
    }
    case 'post-hold':
      return ['Pay out ', sum(operation), ' of a ', holdLink(hold, 'hold')];
    case 'clear':
      return ['Clear these positions through ', account(operation.house), positionList(operation)];
    case 'set-restricted':
      return [operation.restricted ? 'Restrict ' : 'Lift the restriction on ', assetLink(asset)];
    case 'set-member-consent':
      return [`${CONSENT_VERBS[operation.consent]} consent to member ${operation.member} holding `, assetLink(asset)];
    case 'set-account-consent':
      return [
        `${CONSENT_VERBS[operation.consent]} consent to `,
        account(operation.account),
        ' holding ',
        assetLink(asset),
      ];
    case 'set-issuer-freeze':
      return [
        operation.frozen ? 'Freeze ' : 'Thaw ',
        account(operation.account),
        ', as the issuer of ',
        assetLink(asset),
      ];
    default:
      return ['Release what is left of a ', holdLink(hold, 'hold')];
  }
}

/** All of them are in the house's asset, so one look-up serves the list. */
function positionList({ house, positions }) {
  const unit = unitOf({ from: house });
  return h(
    'ul',
    positions.map(({ account, amount: net, hold }) =>
      h(
        'li',
        accountLink(account, `Account ${account}`),
        net < 0n ? ' pays ' : ' gets ',
        sum({ amount: net < 0n ? -net : net }, unit),
        hold !== undefined && [', and its ', holdLink(hold, 'hold'), ' ends'],
      ),
    ),
    h(
      'li.soft',
      'From version 4 of the protocol on, if the transaction only clears and all its houses have the same keys, the house keeps what an account cannot be paid.',
    ),
  );
}

/** In minor units, which is all that the transaction says, until the asset and its scale are proven. */
function sum(operation, unit = unitOf(operation)) {
  const shown = h('strong', `${number(operation.amount)} minor units`);
  unit.then(
    (found) => found && shown.replaceChildren(`${amount(operation.amount, found.scale)} ${found.asset}`),
    () => shown.setAttribute('title', 'The asset could not be looked up'),
  );
  return shown;
}

async function unitOf(operation) {
  const { client } = await ledger();
  const payer = operation.hold ? (await client.hold(operation.hold)).value?.terms.from : operation.from;
  const asset = operation.asset ?? (payer >= 0n ? (await client.account(payer)).value?.asset : undefined);
  const scale = asset && (await scaleOf(asset));
  return scale === undefined ? undefined : { asset, scale };
}
