import { GranaryClient, sign } from 'granary-ledger';
import { folderStore, openDemo } from 'granary-ledger/node';

const dir = process.argv[2] ?? '.granary';
const { genesis, gateway, accountKey } = await openDemo(dir);
const client = new GranaryClient({ genesis, gateway, store: folderStore(`${dir}/typescript`) });

const transfer = { type: 'transfer', from: 1n, to: 2n, amount: 500n } as const;
const transaction = await sign(genesis, { origin: 1n, operations: [transfer] }, accountKey(1));

const answer = await client.submit(transaction);
if (answer.status !== 'settled') throw new Error(`the transfer is ${answer.status}`, { cause: answer });
console.log(`Settled at height ${answer.height}, and the receipt is verified.`);

const payee = await client.account(2);
console.log(`Account 2 has ${payee.value?.balance}, proven at height ${payee.height}.`);
