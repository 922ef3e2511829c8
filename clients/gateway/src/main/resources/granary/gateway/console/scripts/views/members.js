/** The way in to accounts: by number, or through what has lately happened to a member's. */

import { h } from '../dom.js';
import { count, dateTime, number } from '../format.js';
import { ledger, presentGenesis } from '../gateway.js';
import { scaleOf } from '../operations.js';
import { accountLink, assetLink, card, heading, journeyPath, notice, provenHere, table } from '../parts.js';
import { changeOf, entryWithReference } from './statement.js';

const LATEST_ENTRIES = 20;

export async function membersPage() {
  const genesis = await presentGenesis();
  const input = h('input', { id: 'number', inputmode: 'numeric', pattern: '[0-9]{1,16}', required: '' });
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = `#/accounts/${input.value}`;
  };
  const form = h(
    'form.row',
    { onsubmit, autocomplete: 'off' },
    h('label.soft', { for: 'number' }, 'Account number'),
    input,
    h('button.button.primary', 'Show'),
  );
  const members = genesis.members.map(({ name }, member) =>
    h('li', h('a', { href: `#/members/${member}` }, name), h('span.soft.small', `@${member}`)),
  );
  return [
    heading('Accounts', { lead: 'A balance, its holds and its statement, each proven to this browser.' }),
    card('By number', null, h('div.body', form)),
    card('By member', h('span.soft.small', count(members.length, 'member')), h('div.body', h('ul.members', members))),
  ];
}

export async function memberPage(which, signal) {
  const { genesis, client } = await ledger();
  const member = Number(which);
  if (member >= (await presentGenesis()).members.length) throw new Error('There is no such member.');
  const book = await client.book(member, { signal });
  const cursor = Math.max(0, book.value.entries - LATEST_ENTRIES);
  const feed = book.value.entries > 0 ? await client.feed(member, cursor, { signal }) : undefined;
  const entries = feed?.value.entries.slice(-LATEST_ENTRIES).toReversed() ?? [];
  const rows = await Promise.all(
    entries.map(async (entry) => {
      const { asset } = (await client.account(entry.account, { signal })).value;
      return { ...entry, asset, scale: await scaleOf(asset) };
    }),
  );
  const { accounts, holds } = book.value;
  const limits = genesis.limits[member];
  const used = `It has ${number(accounts)} of its ${count(limits.accounts, 'account')}, and ${number(holds)} of its ${count(limits.holds, 'active hold')}.`;
  const columns = [
    ['Time (UTC)', (row) => h('time', dateTime(row.timeMillis))],
    ['Account', (row) => accountLink(row.account), 'figures'],
    ['Entry', entryWithReference],
    ['Amount', (row) => changeOf(row, row.scale), 'number'],
    ['Asset', (row) => assetLink(row.asset)],
    ['Proof', (row) => h('a', { href: journeyPath(row.transaction) }, 'Journey'), 'number'],
  ];
  return [
    heading(genesis.members[member].name, {
      lead: `Member ${member}. Its accounts have had ${count(book.value.entries, 'entry', 'entries')}. ${used}`,
      aside: provenHere(feed ?? book),
    }),
    card(
      'Latest entries',
      null,
      rows.length > 0
        ? table('Latest entries', columns, rows)
        : notice('No entries', 'Nothing has happened to any of its accounts yet.'),
    ),
  ];
}
