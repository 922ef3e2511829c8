/** The three layers, node by node. */

import { h, refresh } from '../dom.js';
import { capital, count, number, spaced } from '../format.js';
import { badge, notice, table } from '../parts.js';

export const CONDITIONS = { healthy: 'Healthy', behind: 'Behind', down: 'Down', lying: 'Caught lying' };

const ROLES = {
  storage: 'Keeps coded pieces of every batch',
  ordering: 'Puts certificates in one final order',
  execution: 'Runs blocks and signs the state',
};

const ROWS = 4;
const MOST_COLUMNS = 15;
const KEY_STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity };

export const legend = () =>
  h(
    'ul.legend',
    Object.keys(CONDITIONS).map((name) => h('li', swatch(name))),
  );

/** Made once and updated in place, so that the keyboard keeps its node. The nodes are one tab stop, walked by arrows. */
export function layerCard(first) {
  let layer = first;
  let pointedAt;
  const [tally, margin, caption] = [h('span.soft.small'), h('div'), h('p.note')];
  const point = (index) => () => {
    pointedAt = index;
    update(layer);
  };
  const tiles = first.nodes.map((_, index) =>
    h('button', {
      type: 'button',
      tabindex: index === 0 ? 0 : -1,
      onfocus: point(index),
      onpointerenter: point(index),
      onblur: point(undefined),
      onpointerleave: point(undefined),
      onkeydown: (event) => walk(tiles, index, event),
    }),
  );

  function update(fresh) {
    layer = fresh;
    const healthy = layer.nodes.filter((node) => node.condition === 'healthy').length;
    layer.nodes.forEach((node, index) => {
      const tile = tiles[index];
      tile.className = `node ${node.condition}`;
      tile.ariaLabel = `${node.node} ${CONDITIONS[node.condition]}, run by ${node.owner}`;
      refresh(tile, `${index} `, h('span', CONDITIONS[node.condition]));
    });
    const node = layer.nodes[pointedAt];
    refresh(tally, `${healthy} of ${layer.nodes.length} healthy`);
    refresh(margin, marginOf(layer));
    refresh(caption, node ? `${node.owner} · ${grounds(node)[1]}` : quorumInWords(layer));
  }

  const grid = h('div.nodes', { role: 'toolbar', 'aria-label': `The ${first.layer} nodes` }, tiles);
  grid.style.setProperty('--columns', Math.min(MOST_COLUMNS, Math.ceil(tiles.length / ROWS)));
  const element = h(
    'section.card.layer',
    { 'data-layer': first.layer },
    h('header', h('h3', capital(first.layer)), tally),
    h('p.role', ROLES[first.layer]),
    h('div.body', grid, margin),
    caption,
  );
  return { element, update };
}

export function nodeTable(nodes) {
  if (nodes.length === 0) {
    return notice('Nothing needs attention', 'Every node says that it is ready, and none has been caught lying.');
  }
  return table(
    'Nodes',
    [
      ['Node', (node) => h('strong', node.node)],
      ['Run by', (node) => node.owner],
      ['Condition', (node) => swatch(node.condition)],
      ['How we know', (node) => [grounds(node)[0], ' ', grounds(node)[1]], 'words'],
    ],
    nodes,
  );
}

/** Whose word a condition rests on, and that word. */
function grounds({ charge, says }) {
  if (charge) return [badge('bad', 'Proven'), capital(charge.replace(/([\da-f]{12})[\da-f]{52}/, '$1…'))];
  if (!says) return [badge('plain', 'Observed'), 'Does not answer this gateway'];
  const detail = says.detail ? `: “${says.detail}”` : '';
  return [badge('plain', 'Its own word'), `Says it is ${spaced(says.state)} at height ${number(says.height)}${detail}`];
}

function swatch(condition) {
  return [h(`i.swatch.${condition}`), CONDITIONS[condition]];
}

function quorumInWords({ layer, quorum }) {
  const purpose = {
    storage: 'signatures certify a batch',
    ordering: 'signatures make a block final',
    execution: 'executors must keep a block before it is saved',
  }[layer];
  return `${quorum} ${purpose}`;
}

function marginOf({ faults, faults_to_spare: spare, has_quorum: hasQuorum }) {
  const [tone, words] = !hasQuorum
    ? ['bad', 'No quorum']
    : spare > 0
      ? ['good', `Survives ${count(spare, 'more fault')}`]
      : ['warn', spare === 0 ? 'No margin for another fault' : 'More faults than it is built for'];
  return h(
    `div.margin.${tone}`,
    h('p', h('strong', words), h('span.soft', `built for ${faults}`)),
    h(
      'div.pips',
      Array.from({ length: faults }, (_, at) => h(at < spare ? 'i.left' : 'i')),
    ),
  );
}

function walk(tiles, from, event) {
  if (!(event.key in KEY_STEPS)) return;
  event.preventDefault();
  const to = tiles[Math.max(0, Math.min(tiles.length - 1, from + KEY_STEPS[event.key]))];
  for (const tile of tiles) tile.tabIndex = tile === to ? 0 : -1;
  to.focus();
}
