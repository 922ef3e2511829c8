/** The chain, one block, and the transactions in one of its batches. */

import { fromBase64, Transaction } from '../../granary.js';
import { fill, h, refresh } from '../dom.js';
import { bytes, clock, count, dateTime, NONE, number } from '../format.js';
import { getJson, poll } from '../gateway.js';
import { summary } from '../operations.js';
import {
  badge,
  blockLink,
  button,
  card,
  facts,
  heading,
  journeyPath,
  load,
  notice,
  shortHash,
  signers,
  table,
} from '../parts.js';

const PAGE_BLOCKS = 20;

export function blockTable(blocks, { brief = false } = {}) {
  if (blocks.length === 0) return notice('No blocks', 'The chain has none at these heights.');
  const columns = [
    ['Height', (block) => blockLink(block.height), 'figures'],
    ['Time (UTC)', (block) => h('time', brief ? clock(block.time) : dateTime(block.time))],
    !brief && ['Hash', (block) => shortHash(block.hash)],
    !brief && ['Leader', (block) => block.leader ?? 'New epoch'],
    !brief && ['Batches', (block) => number(block.batch_count), 'number'],
    !brief && ['Size', (block) => (block.bytes > 0 ? bytes(block.bytes) : NONE), 'number'],
    ['Transactions', (block) => number(block.transactions), 'number'],
  ];
  return table('Blocks', columns.filter(Boolean), blocks);
}

export async function blocksPage(below, signal) {
  const path = `v1/blocks?limit=${PAGE_BLOCKS}${below ? `&below=${below}` : ''}`;
  const [list, pager, banner] = [h('div'), h('div.row'), h('p.banner.bad', { role: 'alert' })];
  const update = ({ blocks }) => {
    const oldest = blocks.at(-1)?.height;
    fill(banner);
    refresh(list, blockTable(blocks));
    refresh(
      pager,
      below && h('a.button', { href: '#/blocks' }, 'Newest'),
      oldest > 1 && h('a.button', { href: `#/blocks/below/${oldest}` }, 'Older'),
    );
  };
  update(await getJson(path, signal));
  if (!below) poll(path, signal, update, (error) => refresh(banner, `${error.message} Trying again…`));
  return [
    banner,
    heading('Blocks', {
      lead: 'The final chain. A block holds one certificate for its batches, and never a transaction.',
      aside: pager,
    }),
    h(
      'section.card',
      list,
      h('p.note', 'Transactions are counted for the blocks whose sealed record this gateway has seen.'),
    ),
  ];
}

export async function blockPage(height, signal) {
  const block = await getJson(`v1/blocks/${height}`, signal);
  const opened = h('div.stack', { tabindex: -1 });
  const open = (index, from = 0) => {
    const content = load(
      h('div'),
      'Rebuilding the batch from storage…',
      () => batchContent(block, index, from, open),
      signal,
    );
    fill(opened, card(`Batch ${index + 1} of ${block.batches.length}`, null, content));
    opened.focus();
  };
  const step = (words, to) => to > 0 && h('a.button', { href: `#/blocks/${to}` }, words);
  return [
    heading(`Block ${number(block.height)}`, {
      badge: badge('good', 'Final'),
      lead: `${dateTime(block.time)} UTC`,
      aside: h('div.row', step('Previous', block.height - 1), step('Next', block.height + 1)),
    }),
    h(
      'div.columns.with-aside.level',
      card('Header', null, h('div.body', header(block))),
      card('Votes', null, h('div.body.stack', h('p.soft', finality(block)), voters(block))),
    ),
    card('Batches', null, batchTable(block, open)),
    opened,
  ];
}

export function finality({ height, finalization }) {
  const votes = `${finalization.orderers.length} of ${finalization.committee} orderers`;
  return finalization.height === height
    ? `${votes} voted to make it final.`
    : `${votes} made it final, with its descendant ${number(finalization.height)}.`;
}

export function voters({ finalization }) {
  return signers('ordering', finalization.committee, finalization.orderers);
}

function header(block) {
  return facts([
    ['Hash', h('code', block.hash)],
    ['Parent', block.height > 1 ? blockLink(block.height - 1, h('code', block.parent)) : h('code', block.parent)],
    [
      'Proposed by',
      block.leader
        ? `${block.leader}, in view ${number(block.view)}`
        : 'The members. It holds their charter, and opens a new epoch',
    ],
    block.transactions !== null && ['Transactions', number(block.transactions)],
  ]);
}

function batchTable({ batches }, open) {
  if (batches.length === 0)
    return notice('An empty block', 'An idle ledger makes one every second, so that its time advances.');
  const certificate = (batch) =>
    batch.certified ? `${batch.holders.length} of ${batch.committee} signatures` : badge('bad', 'Does not hold');
  const opener = (batch) => h('button.link', { type: 'button', onclick: () => open(batch.index) }, 'Show transactions');
  return table(
    'Batches',
    [
      ['Batch', (batch) => shortHash(batch.id)],
      ['Cut by', (batch) => batch.disperser],
      ['Certificate', certificate],
      ['Size', (batch) => bytes(batch.bytes), 'number'],
      [h('span.unseen', 'Contents'), opener, 'number'],
    ],
    batches,
  );
}

async function batchContent(block, index, from, open) {
  const page = await getJson(`v1/blocks/${block.height}/batches/${index}?from=${from}`);
  if (page.transaction_count === 0)
    return notice('A void batch', 'It is wrongly coded, signed or certified, and ran as empty.');
  const rows = page.transactions.map(({ bytes: encoded }, at) => ({
    place: from + at + 1,
    transaction: Transaction.parse(fromBase64(encoded)),
  }));
  const through = from + rows.length;
  const columns = [
    ['No.', ({ place }) => number(place), 'figures'],
    ['Transaction', ({ transaction: { key } }) => h('a', { href: journeyPath(key) }, h('code', key.id))],
    ['What it asks', ({ transaction }) => summary(transaction)],
    ['Signers', ({ transaction }) => number(transaction.body.signers.length), 'number'],
  ];
  return [
    table('Transactions', columns, rows),
    h(
      'div.pager',
      `${number(from + 1)} to ${number(through)} of ${count(page.transaction_count, 'transaction')}`,
      through < page.transaction_count && button('Next', () => open(index, through)),
    ),
  ];
}
