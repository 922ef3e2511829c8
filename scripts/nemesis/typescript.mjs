// Reads with the TypeScript client through a gateway that lies half of the time, and prints what the client believed.
// Usage: node typescript.mjs BUNDLE GENESIS GATEWAY. Each line of input is a question, and each line of output its answer.
import { readFile } from 'node:fs/promises';
import { createInterface } from 'node:readline';

const [bundle, genesisFile, gateway] = process.argv.slice(2);
const { Genesis, GranaryClient, NO_STORE, GranaryError } = await import(`data:text/javascript;base64,${await readFile(bundle, 'base64')}`);

const pick = (list) => list[Math.floor(Math.random() * list.length)];
const earlier = new Map();
let lies = 0;

/** Changes one character of the proofs, and the plain fields too, which a careless client would read. */
function alter(text) {
  const proof = pick([...text.matchAll(/[A-Za-z0-9+/]{200,}/g)]);
  if (!proof) return text;
  const at = proof.index + Math.floor(Math.random() * pick([120, proof[0].length]));
  return (text.slice(0, at) + (text[at] === '0' ? '1' : '0') + text.slice(at + 1))
    .replace(/"balance": ?"/, '$&1')
    .replace('"settled"', '"expired"');
}

async function lyingFetch(url, init) {
  const path = new URL(url).pathname;
  const lie = pick(['none', 'none', 'none', 'altered', 'old', 'another']);
  const kind = path.replaceAll(/\/[^/]*\d[^/]*/g, '/');
  const stale = { old: earlier.get(path), another: earlier.get(kind) }[lie];
  const reply = stale ? undefined : await fetch(url, init);
  const text = stale ?? (await reply.text());
  if (reply?.status === 200) earlier.set(path, text).set(kind, text);
  if (stale || lie === 'altered') lies++;
  return new Response(lie === 'altered' ? alter(text) : text, {
    status: reply?.status ?? 200,
    headers: { 'content-type': 'application/json' },
  });
}

const client = new GranaryClient({ store: NO_STORE, genesis: Genesis.parse(await readFile(genesisFile, 'utf8')), gateway, fetch: lyingFetch });
const options = { timeoutMillis: 2000 };

async function answer({ account, sequence, key }) {
  if (key) {
    const { status, outcome, height, position } = await client.outcome({ ...key, origin: BigInt(key.origin) }, options);
    return { outcome: status === 'refused' ? `refused:${outcome}` : status, height, position };
  }
  if (sequence !== undefined) {
    const { value } = await client.receipt({ account: BigInt(account), sequence }, options);
    return { height: Math.max(...value.entries.map((entry) => entry.height)) };
  }
  const { value, height, timeMillis } = await client.account(account, options);
  return { height, time: timeMillis, position: [Number(value.balance), Number(value.held)] };
}

for await (const line of createInterface({ input: process.stdin })) {
  const shown = await answer(JSON.parse(line)).catch((error) => (error instanceof GranaryError ? {} : { crash: error.stack }));
  console.log(JSON.stringify({ ...shown, lies }));
}
