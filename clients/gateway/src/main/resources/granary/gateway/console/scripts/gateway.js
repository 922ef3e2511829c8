/** Asking the gateway that served this page. */

import { Genesis, GranaryClient, NO_STORE } from '../granary.js';

const PATIENCE_MILLIS = 40_000;

/** The token lasts as long as the tab, and goes only to the gateway that served this page. */
export const token = () => sessionStorage.getItem('token');

export function useToken(text) {
  if (text) sessionStorage.setItem('token', text);
  else sessionStorage.removeItem('token');
  location.reload();
}

async function send(url, init) {
  const response = await fetch(url, { ...init, headers: token() ? { Authorization: `Bearer ${token()}` } : {} });
  if (response.status === 401) dispatchEvent(new Event('tokenneeded'));
  return response;
}

export async function get(path, signal) {
  const patience = AbortSignal.timeout(PATIENCE_MILLIS);
  const response = await send(path, { signal: AbortSignal.any([patience, signal ?? patience]) }).catch(() => {
    throw new Error('The gateway does not answer.');
  });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  throw new Error(problem.detail ?? `The gateway answered with status ${response.status}.`);
}

export async function getJson(path, signal) {
  return (await get(path, signal)).json();
}

/** Asks again and again until the signal ends. A hidden tab asks nothing, so that the gateway can stop watching. */
export async function poll(path, signal, onAnswer, onFailure) {
  for (;;) {
    await new Promise((resume) => setTimeout(resume, 1000));
    if (signal.aborted) return;
    if (document.hidden) continue;
    await getJson(path, signal).then(onAnswer, (error) => signal.aborted || onFailure(error));
  }
}

let opened;

/** The genesis, and a client that checks every answer against it in this browser. */
export function ledger() {
  opened ??= open().catch((error) => {
    opened = undefined;
    throw error;
  });
  return opened;
}

/** The genesis with the newest handovers, by which a file of an ended epoch is known for historic. */
export async function presentGenesis() {
  const { genesis } = await ledger();
  genesis.learn((await getJson(`v1/handovers?after=${genesis.epoch.number}`)).handovers);
  return genesis;
}

async function open() {
  const genesis = Genesis.parse(await (await get('v1/genesis')).text());
  // The page itself comes from the gateway, so stored handovers would not guard it against that gateway.
  return { genesis, client: new GranaryClient({ genesis, gateway: location.origin, fetch: send, store: NO_STORE }) };
}
