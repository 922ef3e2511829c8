// Uses a gateway through the generated TypeScript client alone.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { Configuration, DraftsApi, PayingApi, ReadingApi, ReceiptToJSON } from './target/typescript/index';

const configuration = new Configuration({ basePath: process.env.GATEWAY, accessToken: process.env.TOKEN });
const drafts = new DraftsApi(configuration);
const balance = async () => BigInt((await new ReadingApi(configuration).getAccount({ number: 7004 })).balance);

const before = await balance();
const { draft } = await drafts.draft({
  newDraft: {
    operations: [
      { type: 'transfer', from: 7003, to: 7004, amount: '30', asset: 'UNIT@0' },
      { type: 'transfer', from: 7004, to: 7003, amount: '7', asset: 'UNIT@0' },
    ],
  },
});
const { transaction } = await drafts.signDraft({ presentedDraft: { draft } });
assert.ok(transaction);
const { outcome, receipt } = await new PayingApi(configuration).submit({ submission: { transaction } });

assert.equal(outcome, 'settled');
assert.equal(await balance(), before + 23n);
writeFileSync('target/typescript.receipt', JSON.stringify(ReceiptToJSON(receipt)));
console.log('The generated TypeScript client settled a trade.');
