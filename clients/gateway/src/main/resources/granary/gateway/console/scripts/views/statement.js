/** An account's statement, which this browser proves complete before it shows a line. */

import { safeText, writePaymentFile, writeStatementFile } from '../../granary.js';
import { h } from '../dom.js';
import { amount, count, dateTime } from '../format.js';
import { ledger } from '../gateway.js';
import { accountLink, badge, button, card, holdLink, journeyPath, load, notice, save, table } from '../parts.js';

const DAY_MILLIS = 86_400_000;
const USUAL_DAYS = 7;
const MOST_LINES = 200;

/** The most that the gateway proves at once. */
const PAGE_ENTRIES = 25_000;

export function statementCard(account, signal) {
  const daysAgo = (days) => new Date(Date.now() - days * DAY_MILLIS).toISOString().slice(0, 10);
  const day = (name, value) => h('input', { type: 'date', value, required: '', 'aria-label': name });
  const [first, last, lines] = [day('First day', daysAgo(USUAL_DAYS - 1)), day('Last day', daysAgo(0)), h('div')];
  let period = new AbortController();
  const show = (event) => {
    event?.preventDefault();
    period.abort();
    period = new AbortController();
    const ended = AbortSignal.any([signal, period.signal]);
    const [fromMillis, toMillis] = [first.valueAsNumber, last.valueAsNumber + DAY_MILLIS];
    const showUntil = (endMillis) => {
      const turn = { to: showUntil, isTurned: endMillis < toMillis };
      load(lines, 'Proving the statement…', () => content(account, fromMillis, endMillis, ended, turn), ended);
    };
    showUntil(toMillis);
  };
  show();
  return card(
    'Statement',
    h('form.row', { onsubmit: show }, first, h('span.soft', 'to'), last, h('button.button', 'Show')),
    lines,
  );
}

/**
 * The newest lines, between the opening and closing balances. Nothing had a balance before genesis. `receiptOf` makes a
 * control that fetches an entry's receipt, where there is a gateway to ask.
 */
export function statementTable({ entries, opening, closing, scale, fromMillis, toMillis }, genesis, receiptOf) {
  const sum = (value) => amount(value, scale);
  const edge = (words, timeMillis, { balance, held }) => ({ words, timeMillis, balance, held });
  const hidden = entries.length - MOST_LINES;
  const rows = [
    edge('Opening balance', Math.min(Math.max(fromMillis, genesis.createdMillis), toMillis), opening),
    hidden > 0 &&
      edge(
        `After ${count(hidden, 'earlier entry', 'earlier entries')}`,
        entries[hidden - 1].timeMillis,
        entries[hidden - 1],
      ),
    ...entries.slice(-MOST_LINES),
    edge('Closing balance', toMillis, closing),
  ];
  const columns = [
    ['Time (UTC)', (row) => (row.timeMillis === 0 ? 'The beginning' : h('time', dateTime(row.timeMillis)))],
    ['Entry', (row) => (row.words ? h('strong', row.words) : entryWithReference(row))],
    ['Amount', (row) => row.kind && changeOf(row, scale), 'number'],
    ['Balance', (row) => (row.words ? h('strong', sum(row.balance)) : sum(row.balance)), 'number'],
    ['On hold', (row) => sum(row.held), 'number'],
    [
      'Proof',
      (row) =>
        row.transaction && [
          h('a', { href: journeyPath(row.transaction) }, 'Journey'),
          ' ',
          row.kind !== 'expiry' && receiptOf?.(row),
        ],
      'number',
    ],
  ];
  return h('div.statement', table('Statement', columns, rows.filter(Boolean)));
}

/** A busy period comes in parts, newest first, of which each is a whole statement. `turn.to` shows the part that ends at a given time. */
async function content(account, fromMillis, toMillis, signal, turn) {
  if (toMillis <= fromMillis) return notice('No such period', 'The last day is before the first.');
  const { genesis, client } = await ledger();
  if (toMillis <= genesis.createdMillis) return notice('No such period', 'The ledger began after the last day.');
  const period = { fromMillis: Math.max(fromMillis, genesis.createdMillis), toMillis, limit: PAGE_ENTRIES };
  const { value: statement, proof } = await client.statement(BigInt(account), period, { signal });
  const hasEarlier = statement.fromMillis > period.fromMillis;
  const isPart = hasEarlier || turn.isTurned;
  const name = isPart ? `statement-${account}-from-${statement.fromMillis}` : `statement-${account}`;
  const download = (format) =>
    button(`Download ${format.toUpperCase()}`, () =>
      save(`${name}.${format}`, writeStatementFile(genesis, proof, format)),
    );
  const when = isPart
    ? `in the part of this period from ${dateTime(statement.fromMillis)} to ${dateTime(statement.toMillis)}`
    : 'in this period';
  const tally = ` ${count(statement.entries.length, 'entry', 'entries')} ${when}, and provably no other.`;
  return [
    statementTable(statement, genesis, (entry) => receiptButton(entry, signal)),
    h(
      'div.pager',
      h('span', badge('good', 'Verified in this browser'), tally),
      h(
        'div.row',
        hasEarlier && button('Earlier part', () => turn.to(statement.fromMillis)),
        download('json'),
        download('csv'),
      ),
    ),
  ];
}

function receiptButton(entry, signal) {
  const place = h('span.receipt');
  const control = button('Receipt', () => load(place, 'Proving…', fetchIt, signal));
  const fetchIt = async () => {
    const { genesis, client } = await ledger();
    const { proof } = await client.receipt(entry, { signal });
    save(`receipt-${entry.account}-${entry.sequence}.json`, writePaymentFile(genesis, proof));
    return control;
  };
  place.append(control);
  return place;
}

/** The payer chose the reference, so it is set apart from the page's own words and can hide none of them. */
export function referenceLine(reference) {
  return reference !== '' && h('span.reference.soft', 'Reference: ', h('q', h('bdi', safeText(reference))));
}

/** What was paid out of a hold leaves the held amount, and what a clearing gives back of a hold is no payment. */
export function sizeOf({ kind, amount: change, heldAmount }) {
  return kind === 'clearing' || kind === 'post' ? change + heldAmount : change;
}

export function changeOf(entry, scale) {
  const size = sizeOf(entry);
  return (size !== 0n || entry.kind === 'clearing') && (size > 0n ? '+' : '') + amount(size, scale);
}

function clearingInWords(net) {
  if (net === 0n) return 'Nothing paid in a clearing with ';
  return net > 0n ? 'Received in a clearing with ' : 'Paid in a clearing with ';
}

export function entryWithReference(entry) {
  return [entryInWords(entry), referenceLine(entry.reference)];
}

export function entryInWords({ kind, counterparty, amount: change, heldAmount, transaction, step }) {
  const other = accountLink(counterparty, `account ${counterparty}`);
  const hold = (words) => holdLink(`${transaction.origin}.${transaction.id}.${step}`, words);
  switch (kind) {
    case 'transfer':
      return [change > 0n ? 'Received from ' : 'Paid to ', other];
    case 'return':
      return [change > 0n ? 'Payment returned by ' : 'Payment returned to ', other];
    case 'issue':
      return ['Issued by ', other];
    case 'redeem':
      return ['Redeemed by ', other];
    case 'hold':
      return [hold('Hold'), ' placed for ', other];
    case 'post':
      return [change > 0n ? 'Received from a hold on ' : 'Hold paid out to ', other];
    case 'clearing':
      return [clearingInWords(change + heldAmount), other, heldAmount !== 0n && ', which ended a hold'];
    case 'release':
      return ['Hold for ', other, ' released'];
    case 'expiry':
      return [hold('Hold'), ' for ', other, ' expired'];
    case 'issuer-freeze':
      return ['Frozen by the issuer, ', other];
    case 'issuer-thaw':
      return ['Thawed by the issuer, ', other];
    case 'consent-withdrawn':
      return ['Consent withdrawn by the issuer, ', other];
    case 'consent-given':
      return ['Consent given by the issuer, ', other];
    default:
      return { open: 'Opened', freeze: 'Frozen', thaw: 'Thawed', close: 'Closed', rekey: 'Keys changed' }[kind];
  }
}
