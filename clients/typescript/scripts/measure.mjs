// The part of scripts/measure-payers that times the built package. It prints a line of JSON for each run.
import { readFile } from 'node:fs/promises';
import * as granary from '../dist/index.js';
import { openDemo } from '../dist/node.js';

// The package may be an older release's, and a named import that it lacks would stop the script.
const { GranaryClient, NO_STORE, sign } = granary;

const ACCOUNTS = 1000;
const CALLERS = 768;
const GATEWAYS_MEMBER = 44;

const [folder, seconds] = process.argv.slice(2);
const { genesis, gateway, accountKey } = await openDemo(folder);
const client = new GranaryClient({
  store: NO_STORE,
  genesis,
  gateway,
  member: GATEWAYS_MEMBER,
  token: await readFile(`${folder}/gateway/token`, 'utf8'),
});
const keys = Array.from({ length: ACCOUNTS }, (_, number) => accountKey(number));

async function measure(name, pay) {
  const paid = [];
  const cpuBefore = process.cpuUsage();
  const began = performance.now();
  const elapsed = () => (performance.now() - began) / 1000;
  const keepPaying = async () => {
    while (elapsed() < Number(seconds)) {
      const payer = Math.floor(ACCOUNTS ** Math.random());
      const payee = Math.floor(Math.random() * payer);
      const answer = await pay({ from: BigInt(payer), to: BigInt(payee), amount: 1n });
      if (answer.status !== 'settled') throw new Error(`a transfer is ${answer.status}`, { cause: answer });
      paid.push([payer, payee, answer.key.id, answer.height]);
    }
  };
  await Promise.all(Array.from({ length: CALLERS }, keepPaying));
  const { user, system } = process.cpuUsage(cpuBefore);
  console.log(JSON.stringify({ name, seconds: elapsed(), cpuMicros: user + system, paid }));
}

async function signAndSubmit(order) {
  const operations = [{ type: 'transfer', ...order }];
  return client.submit(await sign(genesis, { origin: order.from, operations }, keys[order.from]));
}

await measure('warm-up', signAndSubmit);
await measure('sign and submit', signAndSubmit);
// Release 0.2 has no such call.
if (client.transfer) await measure('transfer', (order) => client.transfer(crypto.randomUUID(), order));
