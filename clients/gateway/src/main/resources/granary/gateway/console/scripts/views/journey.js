/** One transaction's way from its signers to the executors' signed roots. */

import { verifyReceiptFile } from '../../granary.js';
import { h } from '../dom.js';
import { bytes, count, dateTime, number } from '../format.js';
import { getJson, ledger } from '../gateway.js';
import { operationList } from '../operations.js';
import { accountLink, blockLink, button, card, checks, facts, heading, outcomeBadge, save, signers } from '../parts.js';
import { finality, voters } from './blocks.js';
import { referenceLine } from './statement.js';

export async function journeyPage(path, signal) {
  const [{ genesis }, journey] = await Promise.all([ledger(), getJson(`v1/transactions/${path}/journey`, signal)]);
  const finding = verifyReceiptFile(genesis, journey.receipt_file);
  if (!finding.genuine) throw new Error(`The gateway sent a receipt that is not genuine: ${finding.reason}.`);
  const { transaction, outcome, caution, receipt } = finding.value;
  const { origin, id, bodyHash } = transaction.key;
  if (path !== `${origin}/${id}/${bodyHash}` || receipt.block.record.block !== journey.block.hash) {
    throw new Error('The gateway sent the journey of another transaction.');
  }
  const batch = journey.block.batches[journey.batch_index];
  const steps = [
    signed(transaction),
    batched(batch, journey),
    certified(batch),
    ordered(journey),
    ran(journey, finding.value),
  ];
  const download = button('Download the receipt', () => save(`receipt-${id}.json`, journey.receipt_file));
  return [
    heading('A transaction’s journey', { badge: outcomeBadge(outcome), lead: h('code', id), aside: download }),
    h(
      'div.columns.with-aside',
      h(
        'section.card',
        h('ol.steps', steps),
        h('p.note', 'The gateway fetched each of these again, and checked it. Times are UTC.'),
      ),
      h(
        'div.stack',
        card(
          outcome === 'settled' ? 'What it did' : 'What it asked, and did not do',
          null,
          h(
            'div.body.stack',
            cautionLine(caution),
            operationList(transaction),
            refusedStepLine(finding.value),
            referenceLine(transaction.body.reference),
            memo(transaction),
          ),
        ),
        card('Its receipt, verified in this browser', null, h('div.body', checks(finding))),
      ),
    ),
  ];
}

export function refusedStepLine({ step, account, role }) {
  const over = account === undefined ? role && `its ${role}` : accountLink(account, `account ${account}`);
  return step !== undefined && h('p', `Operation ${step + 1} was refused`, over && [', over ', over], '.');
}

/** A refused copy of a payment must not pass for the payment. */
export function cautionLine(caution) {
  return caution !== undefined && h('p', h('strong', caution));
}

/** A memo is any bytes. Those that could reorder or hide the words around them are not shown. */
export function memo({ body }) {
  const words = new TextDecoder().decode(body.memo);
  const shown = /[\p{C}\ufffd]/u.test(words)
    ? `${count(body.memo.length, 'byte')} that are not plain text`
    : h('q', h('bdi', words));
  return body.memo.length > 0 && h('p.soft.memo', 'Memo: ', shown);
}

function step(title, when, words, ...details) {
  return h('li.step', h('header', h('h2', title), h('time.soft.small', when)), h('p.soft', words), details);
}

function signed({ body, key }) {
  const idMillis = Number.parseInt(body.id.replace('-', '').slice(0, 12), 16);
  return step(
    'Signed',
    `${dateTime(idMillis)}, by its id`,
    `${count(body.signers.length, 'key')} signed ${count(body.operations.length, 'operation')}.`,
    facts([['Body', h('code', key.bodyHash)]]),
  );
}

function batched(batch, { place, transaction_count: inBatch }) {
  return step(
    'Batched',
    null,
    `Disperser ${batch.disperser} put it at place ${number(place + 1)} of ${number(inBatch)} in a batch of ${bytes(batch.bytes)},
     and coded that into ${batch.committee} pieces. Any ${batch.pieces_needed} rebuild it.`,
    facts([['Batch', h('code', batch.id)]]),
  );
}

function certified(batch) {
  return step(
    'Certified',
    null,
    `${batch.holders.length} of ${batch.committee} storage nodes signed that their piece was on disk.`,
    signers('storage', batch.committee, batch.holders),
  );
}

function ordered({ block }) {
  return step(
    'Ordered',
    `${dateTime(block.time)}, ledger time`,
    [
      `Node ${block.leader} put the batch and its certificate in `,
      blockLink(block.height, `block ${number(block.height)}`),
      `. ${finality(block)}`,
    ],
    voters(block),
    facts([['Block', h('code', block.hash)]]),
  );
}

function ran({ roots, state_root: agreed }, { receipt }) {
  const those = (wanted) => roots.flatMap((root, index) => (root.state_root !== null && wanted(root) ? [index] : []));
  const same = those((root) => root.state_root === agreed && root.agrees);
  const other = agreed === null ? [] : those((root) => !root.agrees);
  const silent = roots.length - same.length - other.length;
  const { attestation, executors } = receipt.seal;
  if (agreed === null) {
    return step(
      'Run and sealed',
      null,
      `Too few executors showed their root for that block. ${executors.length} of ${roots.length} signed the state
       after block ${number(attestation.height)}, whose history holds the result.`,
      signers(
        'execution',
        roots.length,
        executors.map(({ signer }) => signer),
      ),
      facts([['State root', h('code', attestation.stateRoot)]]),
    );
  }
  return step(
    'Run and sealed',
    null,
    [
      `${same.length} of ${roots.length} executors signed the same root for the state after that block.`,
      other.length > 0 && h('strong', ` ${other.map((index) => roots[index].executor).join(', ')} signed a false one.`),
      silent > 0 && ` ${silent} showed none.`,
    ],
    signers('execution', roots.length, same, other),
    facts([['State root', h('code', agreed)]]),
  );
}
