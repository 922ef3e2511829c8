// Has the package iso20022.js write a pain.001, and read the gateway's pain.002 and camt.053.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { writeFileSync } from 'node:fs';
import { type Account, CashManagementEndOfDayReport, ISO20022, type Party, PaymentStatusReport } from 'iso20022.js';
import { Configuration, type Operation, PayingApi, ReadingApi } from './target/typescript/index';

const configuration = new Configuration({ basePath: process.env.GATEWAY, accessToken: process.env.TOKEN });
const reading = new ReadingApi(configuration);
const paying = new PayingApi(configuration);
const operate = (...operations: Operation[]) => paying.operate({ idempotencyKey: randomUUID(), operations: { operations } });
const party = (name: string, account: Account): Party => ({
  id: name,
  name,
  account,
  agent: { bic: 'PRAIUS44', bankAddress: { country: 'US' } },
  address: { streetName: 'Main Street', buildingNumber: '1', townName: 'Salina', postalCode: '67401', country: 'US' },
});

const keys = [process.env.KEY ?? assert.fail()];
const { number: issuer, member } = await reading.getAccount({ number: 7010 });
const asset = `EUR@${member}`;
await operate({ type: 'define-asset', asset, scale: 2, issuer, currency: 'euro' });
const open = async () => (await operate({ type: 'open-account', asset, member, keys })).accounts?.[0] ?? assert.fail();
const mill = await open();
const farm = await open();
await operate({ type: 'issue', asset, to: mill, amount: '2000.00' });

const iban = 'DE02100100100006820101';
writeFileSync(`${process.env.NETWORK}/ibans.csv`, `iban,account\n${iban},${farm}\n`);

const file = new ISO20022({ initiatingParty: party('Mill', { accountNumber: String(mill) }) }).createSWIFTCreditPaymentInitiation(
  [125_050, 7].map((amount) => ({
    type: 'swift',
    direction: 'credit',
    id: `TICKET-${amount}`,
    amount,
    currency: 'EUR',
    creditor: party('Farm', { iban }),
    remittanceInformation: `Blé & orge <${amount}>`,
  })),
);
const answer = await fetch(`${process.env.GATEWAY}/v1/payment-files`, {
  method: 'POST',
  headers: { Authorization: `Bearer ${process.env.TOKEN}` },
  body: file.toString(),
});
const text = await answer.text();
assert.equal(answer.status, 200, text);
assert.equal(PaymentStatusReport.fromXML(text).status, 'ACSC', text);

// The package makes cents in floating point.
async function imported(number: number) {
  const { raw } = await reading.getStatementRaw({ number, format: 'camt.053' });
  const { balances, entries } = CashManagementEndOfDayReport.fromXML(await raw.text()).statements[0];
  assert.ok(entries.every((entry) => Math.abs(Date.now() - entry.bookingDate.getTime()) < 2 * 86_400_000));
  return {
    balances: balances.map((balance) => `${balance.type} ${Math.round(balance.amount)} ${balance.currency}`),
    entries: entries
      .map((entry) => `${entry.creditDebitIndicator} ${Math.round(entry.amount)} ${entry.transactions[0]?.remittanceInformation ?? ''}`.trim())
      .sort(),
  };
}

assert.deepEqual(await imported(mill), {
  balances: ['OPBD 0 EUR', 'CLBD 74943 EUR', 'CLAV 74943 EUR'],
  entries: ['credit 200000', 'debit 125050 Blé & orge <125050>', 'debit 7 Blé & orge <7>'],
});
assert.deepEqual(await imported(farm), {
  balances: ['OPBD 0 EUR', 'CLBD 125057 EUR', 'CLAV 125057 EUR'],
  entries: ['credit 125050 Blé & orge <125050>', 'credit 7 Blé & orge <7>'],
});
const farmsStatement = await reading.getStatementRaw({ number: farm, format: 'camt.053' });
for (const entry of CashManagementEndOfDayReport.fromXML(await farmsStatement.raw.text()).entries) {
  assert.equal(entry.additionalInformation, entry.transactions[0].remittanceInformation);
}
assert.deepEqual(await imported(await open()), { balances: ['OPBD 0 EUR', 'CLBD 0 EUR', 'CLAV 0 EUR'], entries: [] });
console.log('iso20022.js paid a file, and read its report and the statements.');
