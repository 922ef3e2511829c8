/** The currencies and grain that members have defined. */

import { h } from '../dom.js';
import { amount, capital, count, number } from '../format.js';
import { getJson, ledger } from '../gateway.js';
import { goodsInWords } from '../operations.js';
import { accountLink, assetLink, badge, card, facts, heading, notice, provenHere, stat, table } from '../parts.js';
import { absent } from './accounts.js';

const MOST_LISTED = 50;

export async function assetsPage(_, signal) {
  const [{ genesis, client }, { assets: defined }] = await Promise.all([ledger(), getJson('v1/assets', signal)]);
  const readings = await Promise.all(defined.slice(0, MOST_LISTED).map((id) => client.asset(id, { signal })));
  const columns = [
    ['Asset', (asset) => assetLink(asset.id)],
    ['Stands for', (asset) => capital(goodsInWords(asset.goods))],
    ['Promised by', (asset) => memberOf(genesis, asset)],
    ['Issuer', (asset) => accountLink(asset.issuer, `Account ${asset.issuer}`)],
    ['In issue', (asset) => amount(asset.issued, asset.goods.scale), 'number'],
  ];
  const rest =
    defined.length > MOST_LISTED
      ? ` These are the first ${MOST_LISTED} of ${number(defined.length)}; search for any other.`
      : '';
  return [
    heading('Assets', { lead: 'Each is one member’s promise, and only its issuer can issue or redeem it.' }),
    h(
      'section.card',
      defined.length === 0
        ? notice('No asset has been defined yet', 'A member defines one with granary asset define.')
        : [
            table(
              'Assets',
              columns,
              readings.map(({ value }) => value),
            ),
            h('p.note', `Every row was verified in this browser.${rest}`),
          ],
    ),
  ];
}

const POWERS = {
  consent: 'decides who may hold it',
  freeze: 'may freeze any account, and the holds on it',
};

export async function assetPage(id, signal) {
  const { genesis, client } = await ledger();
  const reading = await client.asset(id, { signal });
  const asset = reading.value;
  if (asset === undefined) return absent(id, 'There is no such asset', reading);
  const { goods } = asset;
  const terms = facts([
    ['Promised by', memberOf(genesis, asset)],
    ['Issuer', accountLink(asset.issuer, `Account ${asset.issuer}`)],
    ['Issuer’s powers', capital(asset.powers.map((power) => POWERS[power]).join(', and ') || 'none')],
    ['Scale', count(goods.scale, 'decimal place')],
  ]);
  return [
    heading(id, {
      badge: badge('plain', capital(goods.type)),
      lead: capital(goodsInWords(goods)),
      aside: provenHere(reading),
    }),
    h(
      'div.columns',
      stat('In issue: all its balances and holds', amount(asset.issued, goods.scale), goods.measure ?? goods.name),
      card('Terms', null, h('div.body', terms)),
    ),
  ];
}

function memberOf(genesis, asset) {
  return genesis.members[Number(asset.id.split('@')[1])].name;
}
