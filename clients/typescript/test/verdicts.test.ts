/** The forged and misleading proofs that the Java client and `granary verify` are held to as well. */
import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { decode } from '../src/codec/layout.ts';
import { Signatures } from '../src/crypto/quorum.ts';
import { isVerdict } from '../src/errors.ts';
import { checkPayment, type PaymentFile } from '../src/files/payment-file.ts';
import {
  type Account,
  type Answer,
  fromHex,
  GatewayLiedError,
  GranaryClient,
  NO_STORE,
  type Outcome,
  Transaction,
  toBase64,
  toHex,
  verifyAccount,
  verifyFeedPage,
  verifyReceiptFile,
  verifyRecord,
  verifyStatement,
  writeReceiptFile,
} from '../src/index.ts';
import { RecordKey } from '../src/ledger/records.ts';
import { Receipt } from '../src/proof/receipt.ts';
import { tipReply } from './sample-ledger.ts';
import { GENESIS, rowsOf } from './vectors.ts';

const UNPROVEN = 'unproven';

const ROWS = rowsOf('docs/vectors/verdicts.csv').map(
  ([question = '', name = '', verdict = '', subject = '', proof = '', displacement = '']) => ({
    question,
    name,
    verdict,
    subject,
    proof: fromHex(proof),
    displacement: displacement === '' ? undefined : fromHex(displacement),
  }),
);
type Row = (typeof ROWS)[number];

// A statement here is only a file, the live client asks for no catalogue, and no file holds an expiry.
holdToVerdicts('live', ['statement', 'absent-above-the-highest-key'], live);
holdToVerdicts('offline', ['expiry'], offline);

function holdToVerdicts(title: string, leftOut: string[], verdictOn: (row: Row) => string | Promise<string>): void {
  describe(title, () => {
    for (const row of ROWS.filter(({ question, name }) => !leftOut.includes(question) && !leftOut.includes(name))) {
      test(`${row.question} ${row.name} is ${row.verdict}`, async () => {
        const verdict = await (async () => verdictOn(row))().catch((error) => {
          if (isVerdict(error) || error instanceof GatewayLiedError) return UNPROVEN;
          throw error;
        });
        assert.equal(verdict, row.verdict);
      });
    }
  });
}

async function live({ question, subject, proof, displacement }: Row): Promise<string> {
  const reply = {
    [question === 'expiry' ? 'absence' : 'proof']: question === 'payment' ? { payment: toHex(proof) } : toBase64(proof),
    displacement: displacement && toBase64(displacement),
  };
  const client = new GranaryClient({
    store: NO_STORE,
    genesis: GENESIS,
    gateway: 'http://gateway.test',
    fetch: async (url) => tipReply(url) ?? Response.json(reply),
    now: () => GENESIS.createdMillis,
  });
  switch (question) {
    case 'outcome':
    case 'expiry': {
      const asked = Transaction.parse(fromHex(subject));
      const answers = [await client.submit(asked), await client.outcome(asked.key)];
      return [...new Set(answers.map((answer) => describeAnswer(asked, answer)))].join(' or ');
    }
    case 'payment': {
      const [account, sequence] = pageOf(subject);
      return describePayment((await client.receipt({ account: BigInt(account), sequence })).value);
    }
    case 'account':
      return describeAccount((await client.account(BigInt(subject))).value);
    case 'record':
      return (await client.asset(assetKey(subject).id)).value ? 'filed' : 'none';
    case 'feed':
      return `${(await client.feed(...pageOf(subject))).value.entries.length} entries`;
    default:
      assert.fail(question);
  }
}

function offline({ question, subject, proof, displacement }: Row): string {
  switch (question) {
    case 'outcome': {
      const receipt = { ...decode(Receipt, proof), displacement: displacement && decode(Signatures, displacement) };
      const finding = verifyReceiptFile(
        GENESIS,
        writeReceiptFile(GENESIS, Transaction.parse(fromHex(subject)), receipt),
      );
      return finding.genuine ? describePlace(finding.value.outcome, finding.value) : UNPROVEN;
    }
    case 'payment':
      return describePayment(checkPayment(GENESIS, proof));
    case 'statement':
      return `${verifyStatement(GENESIS, proof).value.entries.length} entries`;
    case 'account':
      return describeAccount(verifyAccount(GENESIS, BigInt(subject), proof).value);
    case 'record':
      return verifyRecord(GENESIS, decode(RecordKey, fromHex(subject)), proof).value ? 'filed' : 'none';
    case 'feed':
      return `${verifyFeedPage(GENESIS, ...pageOf(subject), proof).value.entries.length} entries`;
    default:
      assert.fail(question);
  }
}

function describeAnswer(asked: Transaction, answer: Answer): string {
  if (answer.status === 'expired') return answer.status;
  if (answer.status === 'unknown' || answer.status === 'invalid') {
    assert.ok(answer.cause instanceof GatewayLiedError, answer.cause.message);
    return UNPROVEN;
  }
  // Whatever the client believes, it must be able to show to others.
  const finding = verifyReceiptFile(GENESIS, writeReceiptFile(GENESIS, asked, answer.receipt));
  return finding.genuine
    ? describePlace(answer.status === 'settled' ? 'settled' : answer.outcome, answer)
    : `believed, but as a file ${finding.reason}`;
}

function describePlace(outcome: Outcome, { height, position }: { height: number; position: number }): string {
  return `${outcome === 'settled' ? outcome : `refused:${outcome}`} at ${height}:${position}`;
}

function describePayment({ entries }: PaymentFile): string {
  return `origin ${entries[0]?.transaction.origin}: ${entries.map(({ amount }) => amount).join(' ')}`;
}

function describeAccount(account: Account | undefined): string {
  return account ? `balance ${account.balance}` : 'none';
}

function assetKey(subject: string) {
  const key = decode(RecordKey, fromHex(subject));
  assert.ok(key.type === 'asset');
  return key;
}

function pageOf(subject: string): [member: number, cursor: number] {
  const [member, cursor] = subject.split(':');
  return [Number(member), Number(cursor)];
}
