/** Which page an address shows, and what every page shares. */

import { fill, h } from './dom.js';
import { token, useToken } from './gateway.js';
import { button, heading, load, notice } from './parts.js';
import { accountPage, holdPage } from './views/accounts.js';
import { assetPage, assetsPage } from './views/assets.js';
import { blockPage, blocksPage } from './views/blocks.js';
import { journeyPage } from './views/journey.js';
import { memberPage, membersPage } from './views/members.js';
import { networkPage } from './views/network.js';
import { signInPage } from './views/sign-in.js';
import { offer, verifyPage } from './views/verify.js';

const PAGES = [
  [/^$/, 'network', networkPage, 'Asking every node how it is…'],
  [/^blocks(?:\/below\/(\d{1,15}))?$/, 'blocks', blocksPage, 'Fetching and checking blocks…'],
  [/^blocks\/(\d{1,15})$/, 'blocks', blockPage, 'Fetching and checking the block…'],
  [/^transactions\/(-?\d+\/[\da-f-]{36}\/[\da-f]{64})$/, 'blocks', journeyPage, 'Rebuilding its batch from storage…'],
  [/^accounts$/, 'accounts', membersPage, 'Reading the genesis file…'],
  [/^members\/(\d{1,5})$/, 'accounts', memberPage, 'Proving its latest entries…'],
  [/^accounts\/(\d{1,16})$/, 'accounts', accountPage, 'Proving the account…'],
  [/^holds\/([\da-f.-]+)$/, 'accounts', holdPage, 'Proving the hold…'],
  [/^assets$/, 'assets', assetsPage, 'Proving the assets…'],
  [/^assets\/([A-Z\d.@-]+)$/, 'assets', assetPage, 'Proving the asset…'],
  [/^verify$/, 'verify', verifyPage, 'Reading the genesis file…'],
  [/^/, '', unknownPage, ''],
];

const main = document.getElementById('main');
let visit = new AbortController();

function show() {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  const path = location.hash.replace(/^#\/?/, '');
  const [pattern, section, page, words] = PAGES.find(([candidate]) => candidate.test(path));
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.dataset.section === section ? 'page' : null;
  }
  load(main, words, () => page(pattern.exec(path)[1], signal), signal);
}

async function unknownPage() {
  return [heading('No such page'), h('div.card', notice('Nothing is at this address', 'Choose a section above.'))];
}

function go(path) {
  if (location.hash === path) show();
  else location.hash = path;
}

function pathFor(words) {
  if (/^\d+$/.test(words)) return `#/accounts/${words}`;
  if (/^#[\d,]+$/.test(words)) return `#/blocks/${words.replace(/\D/g, '')}`;
  if (/^\d+\.[\da-f-]{36}\.\d+$/.test(words)) return `#/holds/${words}`;
  return `#/assets/${words.toUpperCase()}`;
}

function setTheme(theme) {
  if (theme) document.documentElement.dataset.theme = theme;
  const dark = theme ? theme === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
  document.getElementById('theme').ariaPressed = String(dark);
}

document.getElementById('theme').addEventListener('click', ({ currentTarget }) => {
  localStorage.setItem('theme', currentTarget.ariaPressed === 'true' ? 'light' : 'dark');
  setTheme(localStorage.getItem('theme'));
});

document.getElementById('search').addEventListener('submit', (event) => {
  event.preventDefault();
  go(pathFor(event.target.elements.words.value.trim()));
  event.target.reset();
});

document.getElementById('skip').addEventListener('click', () => main.focus());

// A file may be dropped on any page. Left alone, the browser would open it in the console's place.
addEventListener('dragover', (event) => {
  event.preventDefault();
  document.body.classList.add('dragging');
});
addEventListener('dragleave', () => document.body.classList.remove('dragging'));
addEventListener('drop', (event) => {
  event.preventDefault();
  document.body.classList.remove('dragging');
  if (event.dataTransfer.files.length > 0) {
    offer(event.dataTransfer.files[0]);
    go('#/verify');
  }
});

addEventListener('tokenneeded', () => {
  if (visit.signal.aborted) return;
  visit.abort();
  fill(main, signInPage());
});

if (token()) {
  document.querySelector('footer').append(button('Sign out', () => useToken()));
}

addEventListener('hashchange', () => {
  show();
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
});

setTheme(localStorage.getItem('theme'));
show();
