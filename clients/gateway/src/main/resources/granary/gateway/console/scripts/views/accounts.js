/** Accounts and holds. All that is shown of them comes from proofs that this browser has checked. */

import { h } from '../dom.js';
import { amount, capital, dateTime } from '../format.js';
import { ledger } from '../gateway.js';
import { scaleOf } from '../operations.js';
import {
  accountLink,
  assetLink,
  badge,
  card,
  facts,
  heading,
  journeyPath,
  notice,
  provenHere,
  stat,
} from '../parts.js';
import { statementCard } from './statement.js';

const STATUS_TONES = { open: 'good', frozen: 'warn', closed: 'plain' };

export async function accountPage(which, signal) {
  const { genesis, client } = await ledger();
  const reading = await client.account(BigInt(which), { signal });
  const account = reading.value;
  if (account === undefined) return absent(`Account ${which}`, 'There is no such account', reading);
  const scale = await scaleOf(account.asset);
  const { threshold, keys } = account.keys;
  return [
    heading(`Account ${which}`, {
      badge: [
        badge(STATUS_TONES[account.status], capital(account.status)),
        account.frozenByIssuer && badge('warn', 'Frozen by the issuer'),
        account.consentWithdrawn && badge('warn', 'Consent withdrawn'),
        account.issuer && badge('plain', 'Issuer'),
      ],
      lead: [
        'Managed by ',
        h('a', { href: `#/members/${account.member}` }, genesis.members[account.member].name),
        '. It holds ',
        assetLink(account.asset),
        '.',
      ],
      aside: provenHere(reading),
    }),
    h(
      'div.columns.thirds',
      stat('Can spend', amount(account.balance, scale), account.asset),
      stat('On hold', amount(account.held, scale), account.asset),
      h(
        'div.card',
        h(
          'div.body',
          h(
            'h2.label',
            keys.length === 1 ? 'Signed for by one key' : `Signed for by ${threshold} of ${keys.length} keys`,
          ),
          h(
            'ul.keys',
            keys.map((key) => h('li', h('code', key))),
          ),
        ),
      ),
    ),
    statementCard(which, signal),
  ];
}

export async function holdPage(id, signal) {
  const { client } = await ledger();
  const reading = await client.hold(id, { signal });
  const hold = reading.value;
  if (hold === undefined)
    return absent('Hold', 'There is no such hold, or it ended so long ago that it is no longer on file', reading);
  const { terms } = hold;
  const { asset } = (await client.account(terms.from, { signal })).value;
  const scale = await scaleOf(asset);
  const [origin, transactionId] = id.split('.');
  const account = (which) => accountLink(which, `Account ${which}`);
  const placing = journeyPath({ origin, id: transactionId, bodyHash: hold.bodyHash });
  return [
    heading('Hold', {
      badge: badge(hold.state === 'active' ? 'good' : 'plain', capital(hold.state)),
      lead: h('code', id),
      aside: provenHere(reading),
    }),
    h(
      'div.columns',
      stat('Still held', amount(hold.remaining, scale), asset),
      stat('Set aside at first', amount(terms.amount, scale), asset),
    ),
    card(
      'Terms',
      h('a.small', { href: placing }, 'The transaction that placed it'),
      h(
        'div.body',
        facts([
          ['Held in', account(terms.from)],
          ['In favour of', account(terms.to)],
          ['May pay it out', account(terms.poster)],
          ['May release it', account(terms.releaser)],
          ['Expires', terms.expiresMillis === 0n ? 'Never' : `${dateTime(terms.expiresMillis)} UTC`],
          hold.endedMillis > 0 && ['Ended', `${dateTime(hold.endedMillis)} UTC`],
        ]),
      ),
    ),
  ];
}

export function absent(title, words, reading) {
  return [
    heading(title, { aside: provenHere(reading) }),
    h('div.card', notice(words, 'Its absence is proven, as a balance would be.')),
  ];
}
