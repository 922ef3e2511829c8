/** Checks a file in this browser. The file is sent nowhere. */

import {
  fileKindOf,
  Genesis,
  GranaryError,
  verifyPaymentFile,
  verifyReceiptFile,
  verifyStatementFile,
} from '../../granary.js';
import { h } from '../dom.js';
import { amount, count, dateTime, number, spaced } from '../format.js';
import { ledger, presentGenesis } from '../gateway.js';
import { operationList } from '../operations.js';
import { accountLink, assetLink, blockLink, card, checks, facts, heading, journeyPath, load } from '../parts.js';
import { cautionLine, memo, refusedStepLine } from './journey.js';
import { entryInWords, referenceLine, sizeOf, statementTable } from './statement.js';

const MAX_FILE_BYTES = 64e6;

let offered;

/** Keeps a file that was dropped on any page, for this one to check when it opens. */
export function offer(file) {
  offered = file;
}

export async function verifyPage() {
  const { genesis } = await ledger();
  const result = h('div', { 'aria-live': 'polite' });
  const check = (file) => load(result, 'Checking…', () => judge(file));
  const onchange = ({ target }) => {
    if (target.files.length > 0) check(target.files[0]);
    target.value = '';
  };
  if (offered) check(offered);
  offered = undefined;
  return [
    heading('Verify', { lead: 'Your browser checks every signature and every hash itself. The file is sent nowhere.' }),
    h(
      'div.columns.with-aside',
      h(
        'div.stack',
        h(
          'label.drop',
          h('strong', 'Drop a receipt or a statement here'),
          h('span.soft', 'Or your own genesis file, to compare it with this network’s'),
          h('span.button', 'Choose a file'),
          h('input.unseen', { type: 'file', onchange }),
        ),
        result,
      ),
      card('The network’s fingerprint', null, h('div.body.stack', fingerprint(genesis), trust(genesis))),
    ),
  ];
}

function fingerprint({ network }) {
  return h(
    'p.fingerprint',
    network.match(/.{8}/g).map((group) => h('code', group)),
  );
}

function trust(genesis) {
  const { members } = genesis.epochAt(0);
  return [
    h(
      'p',
      'This is the hash of the genesis file of ',
      h('strong', genesis.name),
      `, which all ${count(members.length, 'member')} have signed. Every check leads back to it.`,
    ),
    h(
      'p.soft.small',
      'This page and that file both came from the gateway. If the gateway is not yours, check with ',
      h('code', 'granary verify'),
      ' and your own genesis file.',
    ),
  ];
}

async function judge(file) {
  const genesis = await presentGenesis();
  if (file.size > MAX_FILE_BYTES) return unchecked(file, 'It is too large for a browser. Use the command line.');
  const text = await file.text();
  switch (fileKindOf(text)) {
    case 'statement':
      return show(file, verifyStatementFile(genesis, text), (proven) => statement(proven, genesis));
    case 'payment':
      return show(file, verifyPaymentFile(genesis, text), payment);
    case 'draft':
    case 'evidence':
      return unchecked(file, 'This page checks receipts and statements. Use the command line for drafts and evidence.');
    case 'genesis':
      return show(file, compare(genesis, text), () => ['The same network']);
    default:
      return show(file, verifyReceiptFile(genesis, text), receipt);
  }
}

function compare(genesis, text) {
  const passed = [];
  try {
    const { network } = Genesis.parse(text);
    passed.push('it is a genesis file that all its members have signed');
    if (network !== genesis.network) return { passed, reason: `it founds another network, ${network}` };
    return { genuine: true, passed: [...passed, 'it has the fingerprint of this network'] };
  } catch (error) {
    if (!(error instanceof GranaryError)) throw error;
    return { passed, reason: error.message };
  }
}

const HISTORIC =
  'The keys that signed this file have since retired. If you doubt it, ask the ledger for the same proof again.';

function show(file, finding, describe) {
  if (!finding.genuine) return refusal(file, finding);
  const [title, proven, after, tone = 'good'] = describe(finding.value);
  return verdict(
    tone,
    finding.historic ? `${title} (historic)` : title,
    file,
    [
      finding.historic && h('p', HISTORIC),
      proven && [h('h3.label', 'What it proves'), proven],
      h('h3.label', 'Checks'),
      checks(finding),
    ],
    after,
  );
}

function refusal(file, finding) {
  if (finding.lacksHandover) {
    return unchecked(file, 'It is of an epoch whose handover is missing. Ask for it again with ?handovers=true.');
  }
  return verdict('bad', 'Not genuine. Do not rely on this file.', file, [h('h3.label', 'Checks'), checks(finding)]);
}

function unchecked(file, why) {
  return verdict('plain', 'Not checked', file, h('p', why));
}

function verdict(tone, title, file, content, after) {
  return h(
    `section.card.finding.${tone}`,
    h('header', h('h2', title), h('p.soft.small', file.name)),
    h('div.body.stack', content),
    after,
  );
}

/** A true receipt of a refusal must not look like a payment. */
function receipt({ transaction, outcome, caution, height, position, timeMillis, receipt: { displacement }, ...place }) {
  const settled = outcome === 'settled';
  const refused = displacement
    ? ', another transaction used the id of this one, which was never ordered and changed nothing:'
    : ', this was refused, and changed nothing:';
  const when = h(
    'p',
    `At ${dateTime(timeMillis)} UTC, at position ${number(position)} of `,
    blockLink(height, `block ${number(height)}`),
    settled ? ', this settled:' : refused,
  );
  return [
    settled ? 'A genuine receipt: settled' : `A genuine receipt, of a refusal: ${spaced(outcome)}`,
    [
      cautionLine(caution),
      when,
      operationList(transaction),
      refusedStepLine(place),
      referenceLine(transaction.body.reference),
      memo(transaction),
      sender(transaction),
    ],
    onward(transaction.key),
    settled ? 'good' : 'warn',
  ];
}

/** Ids, operations and references can be copied. These tell one body from another. */
function sender({ key, body }) {
  return facts([
    ['Origin', h('code', String(key.origin))],
    ['Body', h('code', key.bodyHash)],
    ...body.signers.map((signer) => ['Sent with the key', h('code', signer)]),
  ]);
}

function payment({ account, scale, entries, reference }) {
  const line = (entry) =>
    h(
      'li',
      entryInWords(entry),
      ': ',
      h('strong', `${amount(sizeOf(entry), scale)} ${account.asset}`),
      `, at ${dateTime(entry.timeMillis)} UTC`,
    );
  return [
    'A genuine receipt: settled',
    [
      h('p', 'This happened to ', accountLink(account.number, `account ${account.number}`), ':'),
      h('ol.operations', entries.map(line)),
      referenceLine(reference),
      h('p.soft.small', 'The transaction made no other entry there.'),
    ],
    onward(entries[0].transaction),
  ];
}

function onward(key) {
  return h('div.pager', h('code', key.id), h('a.button', { href: journeyPath(key) }, 'Follow its journey'));
}

function statement(proven, genesis) {
  const { account } = proven;
  const words = h(
    'p',
    'These are all the entries of ',
    accountLink(account.number, `account ${account.number}`),
    ' in this period, in ',
    assetLink(account.asset),
    '.',
  );
  return ['A genuine and complete statement', words, statementTable(proven, genesis)];
}
