/** The first page: is the ledger settling, how fast, and how far is each layer from its limit? */

import { barChart, lineChart } from '../chart.js';
import { fill, h, refresh } from '../dom.js';
import { clock, count, NONE, number } from '../format.js';
import { getJson, poll } from '../gateway.js';
import { card, facts, figure, heading, notice, shortHash, waiting } from '../parts.js';
import { blockTable } from './blocks.js';
import { CONDITIONS, layerCard, legend, nodeTable } from './layers.js';

/** Even an idle ledger seals a block every second. */
const STALLED_MILLIS = 5000;
const MOST_NODES_SPELLED_OUT = 8;
const IN_ORDER_OF_TRAVEL = ['storage', 'ordering', 'execution'];
const WORST_FIRST = ['lying', 'down', 'behind', 'healthy'];

export async function networkPage(_, signal) {
  let network = await getJson('v1/network', signal);
  let listsAll = false;
  const layerOf = (name) => network.layers.find(({ layer }) => layer === name);
  const cards = IN_ORDER_OF_TRAVEL.map((name) => layerCard(layerOf(name)));
  const size = network.layers.every(({ nodes }) => nodes.length <= MOST_NODES_SPELLED_OUT) ? 'few' : 'many';
  const [banner, verdict] = [h('p.banner.bad', { role: 'alert' }), h('div', { role: 'status' })];
  const [measures, nodes, blocks] = [
    h(`div.columns.measures.${size}`),
    h('div'),
    h('div', waiting('Fetching blocks…')),
  ];
  const listTitle = h('span');
  const toggle = h('button.link', { type: 'button', onclick: () => update(network, !listsAll) });

  function update(fresh, all = listsAll) {
    [network, listsAll] = [fresh, all];
    const listed = network.layers
      .flatMap((layer) => layer.nodes)
      .filter((node) => all || node.condition !== 'healthy')
      .sort((one, other) => WORST_FIRST.indexOf(one.condition) - WORST_FIRST.indexOf(other.condition));
    for (const [at, name] of IN_ORDER_OF_TRAVEL.entries()) cards[at].update(layerOf(name));
    refresh(verdict, verdictOn(network));
    refresh(measures, rate(network), latency(network), seal(network, layerOf));
    refresh(nodes, nodeTable(listed));
    refresh(listTitle, all ? 'Every node' : 'Needs attention');
    refresh(toggle, all ? 'Only those in trouble' : 'List every node');
    page.classList.remove('stale');
    fill(banner);
  }

  function fail(error) {
    page.classList.add('stale');
    refresh(banner, `${error.message} What you see is out of date. Trying again…`);
  }

  const top = heading('Network', { aside: identity(network) });
  top.firstChild.append(verdict);
  const page = h(
    'div.stack',
    banner,
    top,
    measures,
    h('div.section', h('h2', 'The three layers'), legend()),
    h(
      `div.columns.layers.${size}`,
      cards.map(({ element }) => element),
    ),
    h(
      `div.columns.below.${size}`,
      card(listTitle, toggle, nodes),
      card('Latest blocks', h('a.small', { href: '#/blocks' }, 'All blocks'), blocks),
    ),
  );
  update(network);
  poll('v1/network', signal, update, fail);
  poll(
    'v1/blocks?limit=4',
    signal,
    (answer) => refresh(blocks, blockTable(answer.blocks, { brief: true })),
    (error) => refresh(blocks, notice('No blocks to show', error.message)),
  );
  return page;
}

function identity({ name, network }) {
  const groups = network.slice(0, 32).match(/.{8}/g).join(' ');
  return h('p.identity', `Fingerprint of “${name}”`, h('code', { title: network }, `${groups}…`));
}

function isStalled({ seal: newest }) {
  return newest === null || newest.age_ms > STALLED_MILLIS;
}

function verdictOn(network) {
  const nodes = network.layers.flatMap((layer) => layer.nodes);
  const troubles = WORST_FIRST.slice(0, -1)
    .map((condition) => [nodes.filter((node) => node.condition === condition).length, CONDITIONS[condition]])
    .filter(([many]) => many > 0)
    .map(([many, words]) => `${many} ${words.toLowerCase()}`);
  const tally =
    troubles.length > 0
      ? `Of ${nodes.length} nodes: ${troubles.join(', ')}.`
      : `All ${nodes.length} nodes are healthy.`;
  const tight = network.layers.filter((layer) => layer.faults_to_spare <= 0).map(({ layer }) => layer);
  const [tone, words] = isStalled(network)
    ? ['bad', 'No block is being sealed.']
    : tight.length > 0
      ? ['warn', `Settling, with no margin in ${new Intl.ListFormat('en').format(tight)}.`]
      : ['good', 'Settling, with margin in every layer.'];
  return h(`p.verdict.${tone}`, h('span', h('strong', words), ` ${tally}`));
}

function measure(name, content, source) {
  return h('section.card', { 'data-measure': name }, h('div.body', h('h2.label', name), content), h('p.note', source));
}

function rate(network) {
  const values = network.seconds.map((second) => second.transactions);
  const perSecond = isStalled(network) ? null : network.transactions_per_second;
  return measure(
    'Rate',
    [
      figure(number(perSecond), 'transactions a second'),
      barChart(`Transactions in each second of the last minute, at most ${number(Math.max(0, ...values))}`, values),
    ],
    'Counted from sealed block records, over the last 10 seconds',
  );
}

function latency(network) {
  const { seconds } = network;
  const seen = isStalled(network) ? null : network.latency;
  return measure(
    'Latency',
    [
      seen
        ? figure(number(seen.median_ms), `ms median, and 99% within ${number(seen.p99_ms)}`)
        : figure(NONE, 'nothing to time lately'),
      lineChart(
        'Median and 99th percentile of latency in each second of the last minute',
        seconds.map((second) => second.latency?.median_ms ?? null),
        seconds.map((second) => second.latency?.p99_ms ?? null),
      ),
    ],
    'Sampled, from the payer’s clock to a seal verified here',
  );
}

function seal(network, layerOf) {
  const newest = network.seal;
  const signed = (many, layer) => `${many} of ${layerOf(layer).nodes.length}`;
  const content = newest && [
    figure(number(newest.height), isStalled(network) && `${count(Math.round(newest.age_ms / 1000), 'second')} ago`),
    facts([
      ['Ledger time', `${clock(newest.time).slice(0, 8)} UTC`],
      ['Orderers’ votes', signed(newest.orderers.length, 'ordering')],
      ['Executors’ roots', signed(newest.executors.length, 'execution')],
      ['State root', shortHash(newest.state_root)],
    ]),
  ];
  return measure('Sealed height', content ?? figure(NONE, 'no seal seen yet'), 'Signatures checked by this gateway');
}
