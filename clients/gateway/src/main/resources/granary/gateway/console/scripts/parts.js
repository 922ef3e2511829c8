/** The pieces that pages are made of. */

import { fill, h } from './dom.js';
import { capital, number, spaced } from './format.js';

const MOST_SIGNERS_IN_A_ROW = 31;

export function heading(title, { badge, lead, aside } = {}) {
  document.title = `${title} · Granary Ledger`;
  return h('div.heading', h('div', h('div.title', h('h1', title), badge), lead && h('p.lead', lead)), aside);
}

export const card = (title, aside, ...content) => h('section.card', h('header', h('h2', title), aside), content);
export const badge = (tone, words) => h(`span.badge.${tone}`, words);
export const notice = (title, words, ...more) => h('div.notice', h('strong', title), h('p', words), more);
export const waiting = (words) => h('div.notice.waiting', { role: 'status' }, h('p', words));
export const figure = (value, unit) => h('p.figure', value, unit && h('small', ` ${unit}`));
export const stat = (label, value, unit) => h('div.card', h('div.body', h('h2.label', label), figure(value, unit)));
export const button = (words, onclick) => h('button.button', { type: 'button', onclick }, words);
export const shortHash = (hex) => h('code', { title: hex }, `${hex.slice(0, 12)}…`);

export function facts(pairs) {
  return h(
    'dl.facts',
    pairs.filter(Boolean).map(([name, value]) => [h('dt', name), h('dd', value)]),
  );
}

/** Each column is `[title, cell of a row, class]`. */
export function table(name, columns, rows) {
  const cell = (tag, kind, ...content) => h(kind ? `${tag}.${kind}` : tag, ...content);
  const head = columns.map(([title, , kind]) => cell('th', kind, { scope: 'col' }, title));
  const body = rows.map((row) =>
    h(
      'tr',
      columns.map(([title, show, kind]) => cell('td', kind, { 'data-title': title }, show(row))),
    ),
  );
  return h('div.scroller', h('table', { 'aria-label': name }, h('thead', h('tr', head)), h('tbody', body)));
}

/** Shows that something is on its way, and then that thing, or why it did not come and a way to try again. */
export function load(element, words, produce, signal) {
  fill(element, waiting(words));
  const show = (content) => signal?.aborted || fill(element, content);
  const failure = (error) =>
    h(
      'div',
      { role: 'alert' },
      notice(
        'This could not be shown',
        capital(error.message),
        button('Try again', () => load(element, words, produce, signal)),
      ),
    );
  produce().then(show, (error) => show(failure(error)));
  return element;
}

export const accountLink = (account, words = String(account)) => h('a', { href: `#/accounts/${account}` }, words);
export const blockLink = (height, words = number(height)) => h('a', { href: `#/blocks/${height}` }, words);
export const assetLink = (asset) => h('a', { href: `#/assets/${asset}` }, asset);
export const holdLink = (hold, words) => h('a', { href: `#/holds/${hold}` }, words);
export const journeyPath = (key) => `#/transactions/${key.origin}/${key.id}/${key.bodyHash}`;

export function outcomeBadge(outcome) {
  return outcome === 'settled' ? badge('good', 'Settled') : badge('warn', `Refused: ${spaced(outcome)}`);
}

export function provenHere(reading) {
  return h('p.soft.small', badge('good', 'Verified in this browser'), ' as of block ', blockLink(reading.height));
}

/** Which nodes of a committee signed. The sentence beside it gives the numbers. */
export function signers(layer, size, signed, dissented = []) {
  const kindOf = (index) => (dissented.includes(index) ? '.dissented' : signed.includes(index) ? '.signed' : '');
  const row = h(
    'div.signers',
    { role: 'img', 'aria-label': `Signed by ${layer} nodes ${signed.join(', ')}` },
    Array.from({ length: size }, (_, index) => h(`i${kindOf(index)}`, { title: `${layer}:${index}` }, String(index))),
  );
  row.style.setProperty('--columns', Math.ceil(size / Math.ceil(size / MOST_SIGNERS_IN_A_ROW)));
  return row;
}

/** What a verifier in this browser found, check by check. */
export function checks(finding) {
  return h(
    'ol.checks',
    finding.passed.map((words) => h('li.passed', h('span.unseen', 'Passed: '), capital(words))),
    !finding.genuine && h('li.failed', h('span.unseen', 'Failed: '), capital(finding.reason)),
  );
}

export function save(name, content) {
  const href = URL.createObjectURL(new Blob([content]));
  h('a', { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
